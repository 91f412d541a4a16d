package io.stageflow.bench.mix;

import java.util.Base64;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Synthetic traffic of a public mail exchanger: 50% spam, 35% personal and transactional mail and 15% HTML newsletters,
 * with log-normal sizes.
 *
 * @param sizeFactor scales 19 in 20 messages; 1 except in a warm-up
 */
public record InboundMix(long seed, double spamShare, double sizeFactor) implements MessageMix {
    /** Shared by all mixes of a process, so that no address is new twice. */
    private static final AtomicLong NEW_SENDER_NUMBER = new AtomicLong(new SplittableRandom().nextInt());

    /** This share of spam reads like personal mail, so the scorer misses it. */
    private static final double UNDETECTED_SPAM_SHARE = 0.05;

    private static final int MAX_MESSAGES_PER_CONNECTION = 200;
    /** The mean of a legitimate connection's log-uniform message count. */
    private static final double MEAN_MESSAGES_PER_CONNECTION = 37.2;

    private static final int MAX_ATTACHMENT_SIZE_BYTES = 25_000_000;

    private record Shape(boolean isHtml, int textSizeBytes, int attachmentSizeBytes) {
        int estimateSizeBytes() {
            // Base64 turns 57 bytes into a line of 78.
            return textSizeBytes + attachmentSizeBytes / 57 * 78;
        }
    }

    public InboundMix withSizeFactor(double newSizeFactor) {
        return new InboundMix(seed, spamShare, newSizeFactor);
    }

    @Override
    public int estimateSizeBytes(long contentNumber, boolean isSpam) {
        return drawShape(createRandom(contentNumber), isSpam).estimateSizeBytes();
    }

    @Override
    public Sender drawSender(SplittableRandom random) {
        boolean isSpam = random.nextDouble(spamShare + (1 - spamShare) / MEAN_MESSAGES_PER_CONNECTION) < spamShare;
        SenderKind kind = SenderKind.drawKind(random, isSpam);
        return new Sender(
                kind,
                kind.drawAddress(random, NEW_SENDER_NUMBER::incrementAndGet),
                random.nextDouble() < (isSpam ? 0.2 : 0.9),
                isSpam ? 1 : (int) Math.pow(MAX_MESSAGES_PER_CONNECTION + 1, random.nextDouble()));
    }

    @Override
    public Content createContent(long contentNumber, boolean isSpam) {
        SplittableRandom random = createRandom(contentNumber);
        Shape shape = drawShape(random, isSpam);
        TextGenerator text = new TextGenerator(random, shape.estimateSizeBytes() + 4_096);
        String domain = text.drawWord() + ".example";
        String bodyWord = "ref" + text.drawIdentifier(12);
        appendHeader(text, random, domain, isSpam ? random.nextInt(2, 6) : random.nextInt(4, 12));
        if (isSpam && shape.isHtml()) {
            text.appendText("Content-Type: text/html\r\n\r\n<html><body><font color=red> " + bodyWord
                    + " FREE OFFER!!! Click here to order now,\r\n"
                    + "100% guaranteed, save money. To be removed from our mailing list click below.</font>\r\n");
            appendHtml(text, random, domain, shape.textSizeBytes());
        } else if (shape.isHtml()) {
            text.appendText("List-Unsubscribe: <https://" + domain
                    + "/unsubscribe>\r\nContent-Type: text/html; charset=utf-8\r\n\r\n<html><body><p> " + bodyWord
                    + " </p>\r\n");
            appendHtml(text, random, domain, shape.textSizeBytes());
        } else {
            boolean hasAttachment = shape.attachmentSizeBytes() > 0;
            text.appendText(
                    (hasAttachment ? "Content-Type: multipart/mixed; boundary=\"=_part\"\r\n\r\n--=_part\r\n" : "")
                            + "Content-Type: text/plain; charset=utf-8\r\n\r\n" + bodyWord + "\r\n");
            text.appendLines(Math.max(1, shape.textSizeBytes() - text.getLength()));
            if (hasAttachment) {
                appendAttachment(text, random, shape.attachmentSizeBytes());
            }
        }
        byte[] bytes = text.toByteArray();
        return new Content(bytes, bytes, bodyWord);
    }

    private static void appendHeader(TextGenerator text, SplittableRandom random, String domain, int hopCount) {
        String date = "Mon, " + random.nextInt(1, 29) + " Jan 2026 " + random.nextInt(10, 24) + ":";
        for (int hop = 0; hop < hopCount; hop++) {
            text.appendText("Received: from " + text.drawWord() + "." + domain + " (" + text.drawWord() + "."
                    + text.drawWord()
                    + ".example [10." + random.nextInt(256) + "." + random.nextInt(256) + "." + random.nextInt(256)
                    + "])\r\n\tby " + text.drawWord() + "." + text.drawWord() + ".example (Postfix) with ESMTP id "
                    + text.drawIdentifier(10)
                    + "\r\n\tfor <" + text.drawWord() + "@" + domain + ">; " + date + random.nextInt(10, 60) + ":"
                    + random.nextInt(10, 60)
                    + " +0000 (UTC)\r\nX-" + text.drawWord() + ": ");
            text.appendLines(60);
        }
        text.appendText("From: " + text.drawWord() + " <" + text.drawWord() + "@" + domain
                + ">\r\nTo: undisclosed-recipients:;\r\nDate: " + date
                + "00:00 +0000\r\nMIME-Version: 1.0\r\nSubject: ");
        text.appendLines(30);
    }

    private static void appendHtml(TextGenerator text, SplittableRandom random, String domain, int messageSizeBytes) {
        do {
            text.appendText("<table width=\"" + random.nextInt(100, 700) + "\" cellpadding=\"" + random.nextInt(10)
                    + "\" border=\"0\"><tr>\r\n<td bgcolor=\"#" + Integer.toHexString(random.nextInt(1 << 20, 1 << 24))
                    + "\"><font face=\"Arial\" size=\"" + random.nextInt(1, 6) + "\">\r\n");
            text.appendLines(random.nextInt(20, 160));
            text.appendText("</font><br><a href=\"https://" + domain + "/" + text.drawIdentifier(12) + "?id="
                    + text.drawIdentifier(12) + "\"><img src=\"https://" + domain + "/" + text.drawIdentifier(12)
                    + ".gif\" height=\"" + random.nextInt(200) + "\"></a></td></tr></table>\r\n");
        } while (text.getLength() < messageSizeBytes);
        text.appendText("</body></html>\r\n");
    }

    private SplittableRandom createRandom(long contentNumber) {
        return new SplittableRandom(Long.reverse(seed) + contentNumber);
    }

    private Shape drawShape(SplittableRandom random, boolean isSpam) {
        double factor = random.nextInt(20) == 0 ? 1 : sizeFactor;
        if (isSpam) {
            return new Shape(
                    random.nextDouble() >= UNDETECTED_SPAM_SHARE, drawSizeBytes(random, factor * 2_500, 0.7), 0);
        }
        if (random.nextDouble() < 0.3) {
            return new Shape(true, drawSizeBytes(random, factor * 35_000, 0.5), 0);
        }
        int attachmentSizeBytes = random.nextInt(20) == 0
                ? Math.min(MAX_ATTACHMENT_SIZE_BYTES, drawSizeBytes(random, factor * 200_000, 1.2))
                : 0;
        return new Shape(false, drawSizeBytes(random, factor * 8_000, 0.7), attachmentSizeBytes);
    }

    private static void appendAttachment(TextGenerator text, SplittableRandom random, int sizeBytes) {
        byte[] attachment = new byte[sizeBytes];
        random.nextBytes(attachment);
        text.appendText("""
                --=_part\r
                Content-Type: application/octet-stream\r
                Content-Disposition: attachment; filename="document.pdf"\r
                Content-Transfer-Encoding: base64\r
                \r
                """);
        text.appendBytes(Base64.getMimeEncoder().encode(attachment));
        text.appendText("\r\n--=_part--\r\n");
    }

    private static int drawSizeBytes(SplittableRandom random, double medianBytes, double sigma) {
        return (int) (medianBytes * Math.exp(sigma * random.nextGaussian()));
    }
}
