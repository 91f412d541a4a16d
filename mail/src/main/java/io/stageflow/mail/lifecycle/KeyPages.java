package io.stageflow.mail.lifecycle;

import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.KeyPage;
import java.util.function.Function;
import java.util.stream.Stream;

/** Iterates over all keys of a cluster. */
public final class KeyPages {
    private KeyPages() {}

    /** Returns the pages, each of which {@code pageReader} reads when it is needed. */
    public static Stream<KeyPage> streamPages(Function<KeyCursor, KeyPage> pageReader) {
        KeyPage end = KeyPage.newBuilder()
                .setNext(KeyCursor.newBuilder().setPartitionId(-1))
                .build();
        return Stream.iterate(
                pageReader.apply(KeyCursor.getDefaultInstance()),
                page -> !page.equals(end),
                page -> page.hasNext() ? pageReader.apply(page.getNext()) : end);
    }
}
