package io.stageflow.mail.score;

import org.jspecify.annotations.Nullable;

/** Scans the parts of one message chunk by chunk, and also finds a signature that spans chunks. */
final class SignatureScanner {
    private final SignatureSet signatures;
    private final int maxOverlapBytes;
    // The last bytes of the part so far, followed by space for the first bytes of the next chunk.
    private final byte[] overlap;
    private int overlapLength;
    private @Nullable Signature match;

    SignatureScanner(SignatureSet signatures) {
        this.signatures = signatures;
        maxOverlapBytes = signatures.getMaxLengthBytes() - 1;
        overlap = new byte[2 * maxOverlapBytes];
    }

    void startPart() {
        overlapLength = 0;
    }

    void scanChunk(byte[] bytes, int offset, int length) {
        int headLength = Math.min(length, maxOverlapBytes);
        int joinedLength = overlapLength + headLength;
        System.arraycopy(bytes, offset, overlap, overlapLength, headLength);
        if (match == null && overlapLength > 0) {
            match = signatures.findSignature(overlap, 0, joinedLength);
        }
        if (match == null) {
            match = signatures.findSignature(bytes, offset, offset + length);
        }
        overlapLength = Math.min(joinedLength, maxOverlapBytes);
        if (length > headLength) {
            System.arraycopy(bytes, offset + length - overlapLength, overlap, 0, overlapLength);
        } else {
            System.arraycopy(overlap, joinedLength - overlapLength, overlap, 0, overlapLength);
        }
    }

    @Nullable
    Signature getMatch() {
        return match;
    }
}
