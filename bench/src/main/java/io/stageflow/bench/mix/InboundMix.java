package io.stageflow.bench.mix;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.SplittableRandom;

/**
 * Synthetic traffic of a public mail exchanger: 50% spam, 35% personal and transactional mail and 15% HTML newsletters,
 * with log-normal sizes.
 */
public record InboundMix(long seed, double spamShare) implements MessageMix {
    private static final int LEGITIMATE_SOURCE_COUNT = 2_000;
    private static final int KNOWN_SPAM_SOURCE_COUNT = 10_000;
    /** A third of the spam comes from this many sources, so that each is usually new. */
    private static final int RARE_SPAM_SOURCE_COUNT = 500_000;

    private static final int MAX_MESSAGES_PER_CONNECTION = 200;
    /** The mean of a legitimate connection's log-uniform message count. */
    private static final double MEAN_MESSAGES_PER_CONNECTION = 37.2;

    private static final int MAX_ATTACHMENT_SIZE_BYTES = 25_000_000;

    private record Shape(boolean isHtml, int textSizeBytes, int attachmentSizeBytes) {}

    public InboundMix(long seed) {
        this(seed, 0.5);
    }

    @Override
    public int estimateSizeBytes(long contentNumber, boolean isSpam) {
        Shape shape = drawShape(createRandom(contentNumber), isSpam);
        // Base64 turns 57 bytes into a line of 78.
        return shape.textSizeBytes() + shape.attachmentSizeBytes() / 57 * 78;
    }

    @Override
    public Sender drawSender(SplittableRandom random) {
        if (random.nextDouble(spamShare + (1 - spamShare) / MEAN_MESSAGES_PER_CONNECTION) < spamShare) {
            int sourceCount = random.nextInt(3) == 0 ? RARE_SPAM_SOURCE_COUNT : KNOWN_SPAM_SOURCE_COUNT;
            return new Sender(
                    LEGITIMATE_SOURCE_COUNT + random.nextInt(sourceCount), true, random.nextDouble() < 0.2, 1);
        }
        return new Sender(random.nextInt(LEGITIMATE_SOURCE_COUNT), false, random.nextDouble() < 0.9, (int)
                Math.pow(MAX_MESSAGES_PER_CONNECTION + 1, random.nextDouble()));
    }

    @Override
    public Content createContent(long contentNumber, boolean isSpam) {
        SplittableRandom random = createRandom(contentNumber);
        Shape shape = drawShape(random, isSpam);
        TextGenerator text = new TextGenerator(random);
        String domain = text.drawWord() + ".example";
        String bodyWord = "ref" + Long.toString(random.nextLong(Long.MAX_VALUE), Character.MAX_RADIX);
        StringBuilder message = new StringBuilder(8_192)
                .append("Received: from relay." + domain + " by mx." + domain
                        + " with ESMTP; Mon, 5 Jan 2026 10:00:00 +0000\r\n")
                .append("From: <" + text.drawWord() + "@" + domain + ">\r\nTo: undisclosed-recipients:;\r\n")
                .append("Subject: " + text.drawWord() + " " + text.drawWord() + " " + text.drawWord() + "\r\n")
                .append("Date: Mon, 5 Jan 2026 10:00:00 +0000\r\nMIME-Version: 1.0\r\n");
        if (isSpam) {
            message.append("Content-Type: text/html\r\n\r\n<html><body><font color=red> " + bodyWord
                            + " FREE OFFER!!! Click here to order now,\r\n")
                    .append("100% guaranteed, save money. To be removed from our mailing list click below.</font>\r\n");
            appendHtml(message, text, random, domain, shape.textSizeBytes());
        } else if (shape.isHtml()) {
            message.append("List-Unsubscribe: <https://" + domain
                    + "/unsubscribe>\r\nContent-Type: text/html; charset=utf-8\r\n\r\n<html><body><p> " + bodyWord
                    + " </p>\r\n");
            appendHtml(message, text, random, domain, shape.textSizeBytes());
        } else {
            boolean hasAttachment = shape.attachmentSizeBytes() > 0;
            message.append(
                            hasAttachment
                                    ? "Content-Type: multipart/mixed; boundary=\"=_part\"\r\n\r\n--=_part\r\n"
                                    : "")
                    .append("Content-Type: text/plain; charset=utf-8\r\n\r\n" + bodyWord + "\r\n");
            text.appendLines(message, shape.textSizeBytes() - message.length());
            if (hasAttachment) {
                appendAttachment(message, random, shape.attachmentSizeBytes());
            }
        }
        return new Content(message.toString().getBytes(UTF_8), bodyWord);
    }

    private static void appendHtml(
            StringBuilder message, TextGenerator text, SplittableRandom random, String domain, int messageSizeBytes) {
        while (message.length() < messageSizeBytes) {
            message.append(
                            "<table width=\"100%\" cellpadding=\"0\" cellspacing=\"0\" border=\"0\" role=\"presentation\"><tr>\r\n")
                    .append(
                            "<td style=\"padding:12px 24px;font-family:Arial,sans-serif;font-size:15px;line-height:22px;color:#333333\">\r\n");
            text.appendLines(message, random.nextInt(40, 200));
            message.append("<a href=\"https://" + domain + "/c/" + Long.toHexString(random.nextLong()) + "\">"
                    + text.drawWord() + "</a></td></tr></table>\r\n");
        }
        message.append("</body></html>\r\n");
    }

    private SplittableRandom createRandom(long contentNumber) {
        return new SplittableRandom(Long.reverse(seed) + contentNumber);
    }

    private static Shape drawShape(SplittableRandom random, boolean isSpam) {
        if (isSpam) {
            return new Shape(true, drawSizeBytes(random, 2_500, 0.7), 0);
        }
        if (random.nextDouble() < 0.3) {
            return new Shape(true, drawSizeBytes(random, 35_000, 0.5), 0);
        }
        int attachmentSizeBytes =
                random.nextInt(20) == 0 ? Math.min(MAX_ATTACHMENT_SIZE_BYTES, drawSizeBytes(random, 200_000, 1.2)) : 0;
        return new Shape(false, drawSizeBytes(random, 8_000, 0.7), attachmentSizeBytes);
    }

    private static void appendAttachment(StringBuilder message, SplittableRandom random, int sizeBytes) {
        byte[] attachment = new byte[sizeBytes];
        random.nextBytes(attachment);
        message.append(
                        "--=_part\r\nContent-Type: application/octet-stream\r\nContent-Disposition: attachment; filename=\"document.pdf\"\r\n")
                .append("Content-Transfer-Encoding: base64\r\n\r\n")
                .append(Base64.getMimeEncoder().encodeToString(attachment))
                .append("\r\n--=_part--\r\n");
    }

    private static int drawSizeBytes(SplittableRandom random, int medianBytes, double sigma) {
        return (int) (medianBytes * Math.exp(sigma * random.nextGaussian()));
    }
}
