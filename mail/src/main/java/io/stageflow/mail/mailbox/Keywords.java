package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.FolderStateOrBuilder;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Converts between the keywords of a folder and their bits. Keywords ignore letter case. */
public final class Keywords {
    public static final int MAX_COUNT = Long.SIZE;
    public static final int MAX_LENGTH = 100;

    private static final Pattern VALID_NAME = Pattern.compile("[!-~&&[^(){%*\"\\\\\\]]]{1," + MAX_LENGTH + "}");

    private Keywords() {}

    /** Whether {@code name} is an IMAP atom that is short enough. */
    public static boolean isValidName(String name) {
        return VALID_NAME.matcher(name).matches();
    }

    /** Returns the bit of {@code keyword}, or 0 if it has none. */
    public static long findMask(FolderStateOrBuilder folder, String keyword) {
        for (int index = 0; index < folder.getKeywordsCount(); index++) {
            if (folder.getKeywords(index).equalsIgnoreCase(keyword)) {
                return 1L << index;
            }
        }
        return 0;
    }

    public static List<String> listKeywords(FolderStateOrBuilder folder, long mask) {
        return IntStream.range(0, folder.getKeywordsCount())
                .filter(index -> (mask & (1L << index)) != 0)
                .mapToObj(folder::getKeywords)
                .toList();
    }
}
