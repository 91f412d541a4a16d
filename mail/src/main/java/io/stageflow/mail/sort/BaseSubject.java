package io.stageflow.mail.sort;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A subject without the marks of replies, forwards and lists (RFC 5256 2.1). */
record BaseSubject(String text, boolean isReplyOrForward) {
    /** Bounds the work, which is quadratic in the number of marks. */
    private static final int MAX_LENGTH = 1000;

    private static final String BLOB = "\\[[^\\[\\]]*+] *+";
    private static final Pattern WHITE_SPACE = Pattern.compile("\\s++");
    private static final Pattern LEADING_BLOB = Pattern.compile(BLOB + "(?=.)");
    private static final Pattern LEADER = Pattern.compile("(?i)(?:re|fwd?) *+(?:" + BLOB + ")?: *+");

    /** {@code subject} is decoded. */
    static BaseSubject parseSubject(String subject) {
        String text = WHITE_SPACE
                .matcher(subject.substring(0, Math.min(subject.length(), MAX_LENGTH)))
                .replaceAll(" ");
        boolean isReplyOrForward = false;
        while (true) {
            text = text.strip();
            Matcher leader = LEADER.matcher(text);
            Matcher blob = LEADING_BLOB.matcher(text);
            if (text.regionMatches(true, text.length() - 5, "(fwd)", 0, 5)) {
                text = text.substring(0, text.length() - 5);
            } else if (leader.lookingAt()) {
                text = text.substring(leader.end());
            } else if (blob.lookingAt()) {
                text = text.substring(blob.end());
                continue;
            } else if (text.regionMatches(true, 0, "[fwd:", 0, 5) && text.endsWith("]")) {
                text = text.substring(5, text.length() - 1);
            } else {
                return new BaseSubject(text, isReplyOrForward);
            }
            isReplyOrForward = true;
        }
    }
}
