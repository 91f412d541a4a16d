package io.stageflow.mail.lifecycle;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;

/** One of {@code count} equal shares of all keys, numbered from 1. It does not depend on the cluster's partitions. */
public record KeyShard(int number, int count) {
    public static final KeyShard ALL = new KeyShard(1, 1);

    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,4})/([0-9]{1,4})");

    public KeyShard {
        if (number < 1 || number > count) {
            throw new IllegalArgumentException("shard=%d/%d: expected K/N with 1 <= K <= N".formatted(number, count));
        }
    }

    public static KeyShard parseShard(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected K/N, such as 2/16");
        }
        return new KeyShard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    public boolean containsKey(String key) {
        return Math.floorMod(ByteBuffer.wrap(DigestUtils.sha256(key)).getLong(), count) == number - 1;
    }

    @Override
    public String toString() {
        return number + "/" + count;
    }
}
