package io.stageflow.cluster.archive.format;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.log.MessageId;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** Assembles one pack in memory. Not thread-safe. */
public final class PackBuilder {
    /** Keys affect no decision and no size, so the simulation stays deterministic without a seed for them. */
    private static final SecureRandom KEY_SOURCE = new SecureRandom();

    private final ObjectName.Pack name;
    private final ByteBuffer object;
    private final RecordCipher cipher = new RecordCipher();

    /** {@code capacityBytes} is at least the sum of the sizes of the ciphertexts. */
    public PackBuilder(ObjectName.Pack name, int capacityBytes) {
        this.name = name;
        this.object = ObjectFrame.startObject(capacityBytes);
    }

    public static int getCiphertextSizeBytes(int recordSizeBytes) {
        return recordSizeBytes + RecordCipher.TAG_SIZE_BYTES;
    }

    public Slot.Stored addRecord(MessageId messageId, byte[] record) {
        byte[] key = new byte[Slot.KEY_SIZE_BYTES];
        KEY_SOURCE.nextBytes(key);
        Slot.Stored slot = new Slot.Stored(
                name, object.position(), getCiphertextSizeBytes(record.length), ByteString.copyFrom(key));
        cipher.encryptRecord(messageId, slot.encryptionKey(), record, object);
        return slot;
    }

    /** Copies the ciphertext of {@code slot} from {@code pack}, and returns its new slot. */
    public Slot.Stored copyRecord(Slot.Stored slot, byte[] pack) {
        int offset = object.position();
        object.put(pack, slot.offset(), slot.sizeBytes());
        return new Slot.Stored(name, offset, slot.sizeBytes(), slot.encryptionKey());
    }

    public boolean isEmpty() {
        return object.position() == ObjectFrame.HEADER_SIZE_BYTES;
    }

    public ByteBuffer finishPack() {
        return ObjectFrame.finishObject(object);
    }
}
