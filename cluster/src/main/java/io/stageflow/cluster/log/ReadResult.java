package io.stageflow.cluster.log;

import java.util.List;
import java.util.stream.IntStream;

/** What one holder has of one record. */
public sealed interface ReadResult {
    /** A record with a correct checksum. */
    @SuppressWarnings("ArrayRecordComponent") // Results with a record are never compared.
    record Intact(byte[] record) implements ReadResult {
        @Override
        public byte[] toAttachment() {
            return record;
        }
    }

    /** Why a holder returns no record. In a response, it is as many zero bytes as its ordinal. */
    enum Absence implements ReadResult {
        /** The record is not stored, or is corrupt. */
        MISSING,
        /** All keys have released the record. */
        RECLAIMED,
        /** The record is dead at this location, although its keys have not released it. */
        DISCARDED,
        /** The record has a lasting read error. Its bytes may be intact. */
        UNREADABLE,
        /** The record was evicted: the archive has it, unless it was erased there. */
        ARCHIVED;

        private static final List<Absence> BY_ATTACHMENT_SIZE = List.of(values());

        @Override
        public byte[] toAttachment() {
            return new byte[BY_ATTACHMENT_SIZE.indexOf(this)];
        }
    }

    /** Returns the form that a {@code ReadResponse} carries. */
    byte[] toAttachment();

    /** Reverses {@link #toAttachment}, and verifies the checksum of a record. */
    static ReadResult fromAttachment(MessageId messageId, byte[] attachment) {
        if (attachment.length < Absence.BY_ATTACHMENT_SIZE.size()) {
            return Absence.BY_ATTACHMENT_SIZE.get(attachment.length);
        }
        return RecordCodec.isIntact(messageId, attachment) ? new Intact(attachment) : Absence.MISSING;
    }

    /** Decodes the attachments of the records with consecutive sequences from {@code first}. */
    static List<ReadResult> fromAttachments(RecordLocation first, List<byte[]> attachments) {
        return IntStream.range(0, attachments.size())
                .mapToObj(index -> fromAttachment(first.addToSequence(index).messageId(), attachments.get(index)))
                .toList();
    }
}
