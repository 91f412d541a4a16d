package io.stageflow.core.graph;

/**
 * Writes that take effect atomically. Reads see the transaction's own writes. Callers never modify an array that they
 * passed in or received.
 */
public interface KeyValueTransaction extends KeyValueReader {
    void put(byte[] entryKey, byte[] value);

    void delete(byte[] entryKey);
}
