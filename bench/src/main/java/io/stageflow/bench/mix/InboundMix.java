package io.stageflow.bench.mix;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.SplittableRandom;

/**
 * Synthetic traffic of a public mail exchanger: 50% spam, 35% personal and transactional mail and 15% HTML newsletters,
 * with log-normal sizes.
 */
public record InboundMix(long seed) implements MessageMix {
    private static final int LEGITIMATE_SOURCE_COUNT = 2_000;
    private static final int SPAM_SOURCE_COUNT = 200_000;
    private static final int MAX_MESSAGES_PER_CONNECTION = 200;
    /** The mean of a legitimate connection's log-uniform message count. As many spam connections balance it. */
    private static final double MEAN_MESSAGES_PER_CONNECTION = 37.2;

    private static final int MAX_ATTACHMENT_SIZE_BYTES = 25_000_000;

    @Override
    public Sender drawSender(SplittableRandom random) {
        if (random.nextDouble(MEAN_MESSAGES_PER_CONNECTION + 1) >= 1) {
            return new Sender(
                    LEGITIMATE_SOURCE_COUNT + random.nextInt(SPAM_SOURCE_COUNT), true, random.nextDouble() < 0.2, 1);
        }
        return new Sender(random.nextInt(LEGITIMATE_SOURCE_COUNT), false, random.nextDouble() < 0.9, (int)
                Math.pow(MAX_MESSAGES_PER_CONNECTION + 1, random.nextDouble()));
    }

    @Override
    public Content createContent(long contentNumber, boolean isSpam) {
        SplittableRandom random = new SplittableRandom((seed << 32) + contentNumber);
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
            appendHtml(message, text, random, domain, drawSizeBytes(random, 2_500, 0.7));
        } else if (random.nextDouble() < 0.3) {
            message.append("List-Unsubscribe: <https://" + domain
                    + "/unsubscribe>\r\nContent-Type: text/html; charset=utf-8\r\n\r\n<html><body><p> " + bodyWord
                    + " </p>\r\n");
            appendHtml(message, text, random, domain, drawSizeBytes(random, 35_000, 0.5));
        } else {
            boolean hasAttachment = random.nextInt(20) == 0;
            message.append(
                            hasAttachment
                                    ? "Content-Type: multipart/mixed; boundary=\"=_part\"\r\n\r\n--=_part\r\n"
                                    : "")
                    .append("Content-Type: text/plain; charset=utf-8\r\n\r\n" + bodyWord + "\r\n");
            text.appendLines(message, drawSizeBytes(random, 8_000, 0.7) - message.length());
            if (hasAttachment) {
                appendAttachment(message, random);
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

    private static void appendAttachment(StringBuilder message, SplittableRandom random) {
        byte[] attachment = new byte[Math.min(MAX_ATTACHMENT_SIZE_BYTES, drawSizeBytes(random, 200_000, 1.2))];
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
