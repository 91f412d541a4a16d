package io.stageflow.mail.search;

import java.util.Arrays;

/** A term and a run of the documents that contain it. A long postings list has several entries. */
class TermEntry {
    /** Holds the term and the gaps, with padding. */
    final byte[] bytes;

    int termOffset;
    int termLength;

    /** Bytes 0 to 7 and 8 to 15 of the term. */
    long head;

    long secondHead;
    int firstDocument;
    int lastDocument;

    /** One varint for each document after the first: its difference from the previous one. */
    int gapsOffset;

    int gapsLength;

    TermEntry(int capacityBytes) {
        bytes = new byte[capacityBytes + TermBytes.PADDING_BYTES];
    }

    /** Starts an entry with a copy of a term, and one document. */
    final void startEntry(byte[] source, int offset, int length, int document) {
        TermBytes.copyBytes(source, offset, bytes, 0, length);
        termOffset = 0;
        termLength = length;
        head = TermBytes.readHead(source, offset, length);
        secondHead = TermBytes.readHead(source, offset + Long.BYTES, length - Long.BYTES);
        firstDocument = document;
        lastDocument = document;
        gapsOffset = IndexSchema.MAX_TERM_BYTES;
        gapsLength = 0;
    }

    final void addDocument(int document) {
        gapsLength = TermBytes.writeVarint(bytes, gapsOffset + gapsLength, document - lastDocument) - gapsOffset;
        lastDocument = document;
    }

    /** Adds {@code documents[start, end)}, which are below 2^14, without repeats. */
    final void addDocuments(short[] documents, int start, int end) {
        int offset = gapsOffset + gapsLength;
        int previous = lastDocument;
        for (int index = start; index < end; index++) {
            int gap = documents[index] - previous;
            int hasSecond = (0x7f - gap) >>> 31;
            bytes[offset] = (byte) ((0x80 >> hasSecond) | (gap >> (Byte.SIZE * hasSecond)));
            bytes[offset + 1] = (byte) gap;
            offset += (-gap >>> 31) + hasSecond;
            previous = documents[index];
        }
        gapsLength = offset - gapsOffset;
        lastDocument = previous;
    }

    /** Stores the documents in {@code documents} and returns their count. */
    final int decodeDocuments(int[] documents) {
        int document = firstDocument;
        documents[0] = document;
        int count = 1;
        for (int offset = gapsOffset; offset < gapsOffset + gapsLength; ) {
            if (bytes[offset] < 0) {
                document += bytes[offset++] & 0x7f;
            } else {
                int varint = TermBytes.readVarint(bytes, offset);
                offset += varint & 7;
                document += varint >>> 3;
            }
            documents[count++] = document;
        }
        return count;
    }

    /** Sets bit {@code document - baseDocument} of {@code words} for each document. */
    final void setDocumentBits(long[] words, int baseDocument) {
        int bit = firstDocument - baseDocument;
        words[bit >> 6] |= 1L << bit;
        for (int offset = gapsOffset, end = gapsOffset + gapsLength; offset < end; ) {

            if (bytes[offset] < 0) {
                bit += bytes[offset++] & 0x7f;
            } else {
                int varint = TermBytes.readVarint(bytes, offset);
                offset += varint & 7;
                bit += varint >>> 3;
            }
            words[bit >> 6] |= 1L << bit;
        }
    }

    final int compareTerms(TermEntry other) {
        if (head != other.head) {
            return Long.compareUnsigned(head, other.head);
        }
        // Terms contain no 0, so a last byte of 0 is the end of both.
        if (secondHead != other.secondHead || (byte) secondHead == 0) {
            return Long.compareUnsigned(secondHead, other.secondHead);
        }
        return Arrays.compareUnsigned(
                bytes,
                termOffset,
                termOffset + termLength,
                other.bytes,
                other.termOffset,
                other.termOffset + other.termLength);
    }
}
