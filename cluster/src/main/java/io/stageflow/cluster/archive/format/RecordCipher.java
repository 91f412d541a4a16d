package io.stageflow.cluster.archive.format;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.log.MessageId;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts each record with a key of its own. Not thread-safe. */
public final class RecordCipher {
    static final int TAG_SIZE_BYTES = 16;

    /** A key encrypts one record, so the initialization vector can be constant. */
    private static final GCMParameterSpec PARAMETERS = new GCMParameterSpec(TAG_SIZE_BYTES * Byte.SIZE, new byte[12]);

    private final Cipher cipher;

    public RecordCipher() {
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("the JVM lacks AES-GCM", failure);
        }
    }

    void encryptRecord(MessageId messageId, ByteString key, byte[] record, ByteBuffer target) {
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, messageId, key);
            cipher.doFinal(ByteBuffer.wrap(record), target);
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("cannot encrypt messageId=" + messageId, failure);
        }
    }

    /** Returns nothing if the ciphertext at {@code offset} of {@code bytes} is truncated or damaged. */
    public Optional<byte[]> decryptRecord(MessageId messageId, Slot.Stored slot, byte[] bytes, int offset) {
        if (offset + slot.sizeBytes() > bytes.length) {
            return Optional.empty();
        }
        try {
            initializeCipher(Cipher.DECRYPT_MODE, messageId, slot.encryptionKey());
            return Optional.of(cipher.doFinal(bytes, offset, slot.sizeBytes()));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("cannot decrypt messageId=" + messageId, failure);
        }
    }

    private void initializeCipher(int mode, MessageId messageId, ByteString key) throws GeneralSecurityException {
        cipher.init(mode, new SecretKeySpec(key.toByteArray(), "AES"), PARAMETERS);
        cipher.updateAAD(ObjectFrame.encodeMessageId(messageId));
    }
}
