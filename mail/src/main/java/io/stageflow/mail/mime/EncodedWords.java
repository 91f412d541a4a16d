package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decodes header text (RFC 2047). Unlike mime4j's decoder, it accepts base64 without padding and 8-bit bytes inside a
 * word, and it resolves the same charset labels as the body.
 */
final class EncodedWords {
    // RFC 2231 allows a language after the charset.
    private static final Pattern WORD = Pattern.compile("=\\?([\\w.:-]++)(?:\\*[\\w-]++)?\\?([BbQq])\\?([^?]*+)\\?=");

    private final StringBuilder text = new StringBuilder();
    /** Adjacent bytes of one charset are decoded together, because senders split characters between words. */
    private final ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();

    private Charset charset = UTF_8;

    private EncodedWords() {}

    /** Decodes {@code rawText}, in which each character stands for one byte. */
    static String decodeText(String rawText) {
        if (!rawText.contains("=?")) {
            return TextDecoder.decodeBytes(rawText.getBytes(ISO_8859_1), UTF_8);
        }
        EncodedWords decoder = new EncodedWords();
        int end = 0;
        for (Matcher word = WORD.matcher(rawText); word.find(); end = word.end()) {
            String precedingText = rawText.substring(end, word.start());
            if (end == 0 || !precedingText.isBlank()) {
                decoder.addPlainText(precedingText);
            }
            decoder.addWord(word);
        }
        decoder.addPlainText(rawText.substring(end));
        decoder.decodePendingBytes();
        return decoder.text.toString();
    }

    private void addPlainText(String rawText) {
        switchCharset(UTF_8);
        pendingBytes.writeBytes(rawText.getBytes(ISO_8859_1));
    }

    private void addWord(Matcher word) {
        switchCharset(CharsetLabels.findCharset(word.group(1)));
        boolean isBase64 = word.group(2).equalsIgnoreCase("B");
        byte[] encoded = word.group(3).replace('_', ' ').getBytes(ISO_8859_1);
        byte[] decoded = new byte[encoded.length + TransferDecoder.MAX_PENDING_BYTES];
        TransferDecoder decoder =
                isBase64 ? new TransferDecoder.Base64Decoder() : new TransferDecoder.QuotedPrintableDecoder();
        pendingBytes.write(decoded, 0, decoder.decodeChunk(encoded, 0, encoded.length, decoded));
    }

    private void switchCharset(Charset nextCharset) {
        if (!nextCharset.equals(charset)) {
            decodePendingBytes();
            charset = nextCharset;
        }
    }

    private void decodePendingBytes() {
        text.append(TextDecoder.decodeBytes(pendingBytes.toByteArray(), charset));
        pendingBytes.reset();
    }
}
