package example;

import example.EventTotals.Event;
import example.EventTotals.HashedEvent;
import example.EventTotals.Total;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.stageflow.cluster.transport.NettyTransport;
import io.stageflow.core.graph.Body;
import io.stageflow.server.config.Settings;
import io.stageflow.server.http.HttpFrontEnd;
import io.stageflow.server.http.HttpListener;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.Stores;

/**
 * The job of {@link EventTotals} on Kafka. One JVM holds the broker, the HTTP front end and Kafka Streams.
 *
 * <p>Arguments: {@code NODE_ID DATA_DIRECTORY fsync|no-fsync HOST:PORT...}. A node uses its port and the next two.
 */
public final class KafkaNode {
    static final String EVENTS_TOPIC = "events";
    static final String APPLICATION_ID = "event-totals";
    static final int PARTITION_COUNT = Integer.getInteger("partitionCount", 20);
    private static final String TOTALS_TOPIC = "totals";
    private static final String PROBES_TOPIC = "probes";

    private KafkaNode() {}

    public static void main(String[] arguments) throws Exception {
        int nodeId = Integer.parseInt(arguments[0]);
        Path directory = Files.createDirectories(Path.of(arguments[1]));
        List<InetSocketAddress> nodes = Arrays.stream(arguments)
                .skip(3)
                .map(NettyTransport::parseAddress)
                .toList();
        startBroker(nodeId, directory, arguments[2].equals("fsync"), nodes);

        Map<String, Object> clientSettings = Map.of("bootstrap.servers", formatAddress(nodes.get(nodeId), 1));
        Admin admin = Admin.create(clientSettings);
        while (admin.describeCluster().nodes().get().size() < nodes.size()) {
            Thread.sleep(200);
        }
        List<String> topics = List.of(EVENTS_TOPIC, TOTALS_TOPIC, PROBES_TOPIC);
        if (nodeId == 0) {
            admin.createTopics(topics.stream()
                            .map(name -> new NewTopic(name, name.equals(PROBES_TOPIC) ? 1 : PARTITION_COUNT, (short) 3))
                            .toList())
                    .all()
                    .get();
        }
        while (!admin.listTopics().names().get().containsAll(topics)) {
            Thread.sleep(200);
        }
        startStreams(clientSettings, directory);

        Map<String, byte[]> probeTotals = new ConcurrentHashMap<>();
        byte[] emptyTotal = EventTotals.TOTAL.encode(new Total("", 0, 0, ""));
        new HttpFrontEnd<>(new KafkaSource(clientSettings, admin, nodes.size()))
                .addSourceRoute("/events", request -> EventTotals.EVENT.decode(request.body()), Event::account)
                .addQueryRoute(
                        "/totals",
                        request -> CompletableFuture.completedFuture(
                                probeTotals.getOrDefault(request.requireParameter("account"), emptyTotal)))
                .start(
                        new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()),
                        new HttpListener(Settings.resolveAddress(arguments[3 + nodeId]), null, null));
        try (var consumer = new KafkaConsumer<>(
                mergeSettings(
                        clientSettings, Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest")),
                new StringDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(List.of(new TopicPartition(PROBES_TOPIC, 0)));
            while (true) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> probeTotals.put(record.key(), record.value()));
            }
        }
    }

    static Map<String, Object> mergeSettings(Map<String, Object> common, Map<String, Object> specific) {
        Map<String, Object> settings = new HashMap<>(common);
        settings.putAll(specific);
        return settings;
    }

    private static void startBroker(int nodeId, Path directory, boolean usesFsync, List<InetSocketAddress> nodes)
            throws Exception {
        Path file = Files.writeString(directory.resolve("broker.properties"), """
                node.id=%d
                process.roles=broker%s
                listeners=PLAINTEXT://%s%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=%s
                log.dirs=%s/log
                log.flush.interval.messages=%d
                min.insync.replicas=2
                replica.lag.time.max.ms=5000
                auto.create.topics.enable=false
                offsets.topic.num.partitions=5
                transaction.state.log.num.partitions=5
                num.network.threads=2
                """.formatted(
                        nodeId,
                        nodeId < 3 ? ",controller" : "",
                        formatAddress(nodes.get(nodeId), 1),
                        nodeId < 3 ? ",CONTROLLER://" + formatAddress(nodes.get(nodeId), 2) : "",
                        IntStream.range(0, 3)
                                .mapToObj(id -> id + "@" + formatAddress(nodes.get(id), 2))
                                .collect(Collectors.joining(",")),
                        directory,
                        usesFsync ? 1 : Long.MAX_VALUE));
        StorageTool.execute(
                new String[] {"format", "--cluster-id", "ZXZlbnQtdG90YWxzLTAwMQ", "--config", file.toString()},
                System.out);
        new KafkaRaftServer(KafkaConfig.fromProps(Utils.loadProps(file.toString())), Time.SYSTEM).startup();
    }

    private static void startStreams(Map<String, Object> clientSettings, Path directory) {
        StreamsBuilder builder = new StreamsBuilder();
        KStream<String, byte[]> totals = builder.<String, byte[]>stream(EVENTS_TOPIC)
                .groupByKey()
                .aggregate(
                        () -> new byte[0],
                        KafkaNode::addEvent,
                        Materialized.<String, byte[]>as(Stores.inMemoryKeyValueStore("total"))
                                .withCachingDisabled())
                .toStream();
        totals.to(TOTALS_TOPIC);
        totals.filter((account, _) -> account.startsWith(EventLoad.PROBE_PREFIX))
                .to(PROBES_TOPIC);
        new KafkaStreams(
                        builder.build(),
                        new StreamsConfig(mergeSettings(
                                clientSettings,
                                Map.of(
                                        "application.id",
                                        APPLICATION_ID,
                                        "processing.guarantee",
                                        StreamsConfig.EXACTLY_ONCE_V2,
                                        "commit.interval.ms",
                                        1000,
                                        "producer.transaction.timeout.ms",
                                        60_000,
                                        "replication.factor",
                                        3,
                                        "num.stream.threads",
                                        Runtime.getRuntime().availableProcessors(),
                                        "state.dir",
                                        directory.resolve("streams").toString(),
                                        "default.key.serde",
                                        Serdes.StringSerde.class,
                                        "default.value.serde",
                                        Serdes.ByteArraySerde.class))))
                .start();
    }

    private static byte[] addEvent(String account, byte[] body, byte[] encodedTotal) {
        try {
            HashedEvent event =
                    new EventTotals.HashStage().processItem(EventTotals.EVENT.decode(body), Body.wrap(body));
            Total previous =
                    encodedTotal.length == 0 ? new Total(account, 0, 0, "") : EventTotals.TOTAL.decode(encodedTotal);
            return EventTotals.TOTAL.encode(previous.addEvent(event));
        } catch (Exception failure) {
            throw new IllegalStateException(failure);
        }
    }

    private static String formatAddress(InetSocketAddress node, int portOffset) {
        return node.getHostString() + ":" + (node.getPort() + portOffset);
    }
}
