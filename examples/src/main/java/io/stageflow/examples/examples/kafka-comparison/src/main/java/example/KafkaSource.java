package io.stageflow.examples.examples.kafka-comparison.src;

import example.EventTotals.Event;
import io.stageflow.core.graph.*;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Produces events to Kafka, and refuses those of a partition whose consumer lags. Kafka has no such admission control;
 * without it, any sustained overload ends with every event late.
 */
final class KafkaSource implements Source<Event> {
    private static final int MAX_LAG = Integer.getInteger("maxLag", 5000);

    private final KafkaProducer<String, byte[]> producer;
    private final int nodeCount;
    private final AtomicLongArray committedOffsets = new AtomicLongArray(KafkaNode.PARTITION_COUNT);
    private final AtomicLongArray producedOffsets = new AtomicLongArray(KafkaNode.PARTITION_COUNT);
    private final AtomicLongArray inFlightCounts = new AtomicLongArray(KafkaNode.PARTITION_COUNT);

    KafkaSource(Map<String, Object> clientSettings, Admin admin, int nodeCount) {
        this.nodeCount = nodeCount;
        producer = new KafkaProducer<>(
                KafkaNode.mergeSettings(
                        clientSettings,
                        Map.of(
                                "acks",
                                "all",
                                "linger.ms",
                                Integer.getInteger("lingerMillis", 50),
                                "batch.size",
                                131_072)),
                new StringSerializer(),
                new ByteArraySerializer());
        producer.partitionsFor(KafkaNode.EVENTS_TOPIC);
        Executors.newSingleThreadScheduledExecutor()
                .scheduleWithFixedDelay(
                        () -> admin.listConsumerGroupOffsets(KafkaNode.APPLICATION_ID)
                                .partitionsToOffsetAndMetadata()
                                .toCompletionStage()
                                .thenAccept(offsets -> offsets.forEach((partition, offset) ->
                                        committedOffsets.set(partition.partition(), offset.offset()))),
                        0,
                        250,
                        TimeUnit.MILLISECONDS);
    }

    @Override
    public double getLoad() {
        return 0;
    }

    @Override
    public int getWindowSize() {
        return Integer.MAX_VALUE;
    }

    @Override
    public OverloadReason checkKey(String key) {
        int partition = computePartition(key);
        long lag = producedOffsets.get(partition)
                + nodeCount * inFlightCounts.get(partition)
                - committedOffsets.get(partition);
        return lag > MAX_LAG ? OverloadReason.PARTITION_BEHIND : null;
    }

    @Override
    public SourceSession<Event> openSession() {
        return (sizeBytes, _) -> new Admission.Admitted<>(new KafkaUpload((int) sizeBytes));
    }

    private static int computePartition(String key) {
        return Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % KafkaNode.PARTITION_COUNT;
    }

    private final class KafkaUpload implements Upload<Event> {
        private final ByteBuffer body;

        KafkaUpload(int sizeBytes) {
            body = ByteBuffer.allocate(sizeBytes);
        }

        @Override
        public CompletableFuture<Void> writeBody(ByteBuffer bytes) {
            body.put(bytes);
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<String> commit(List<String> keys, Event event) {
            int partition = computePartition(event.account());
            CompletableFuture<String> id = new CompletableFuture<>();
            inFlightCounts.incrementAndGet(partition);
            producer.send(
                    new ProducerRecord<>(KafkaNode.EVENTS_TOPIC, partition, event.account(), body.array()),
                    (metadata, failure) -> {
                        inFlightCounts.decrementAndGet(partition);
                        if (failure == null) {
                            producedOffsets.set(partition, metadata.offset());
                            id.complete(metadata.toString());
                        } else {
                            id.completeExceptionally(failure);
                        }
                    });
            return id;
        }

        @Override
        public CompletableFuture<String> commit(List<String> keys, Event event, Runnable onApplied) {
            throw new UnsupportedOperationException("the HTTP front end does not wait until a request is applied");
        }

        @Override
        public void abort() {}
    }
}
