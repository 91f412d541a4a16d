package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.*;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.http.HttpFrontEnd;
import io.stageflow.server.http.HttpListener;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeSettings;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;

/** Takes events over HTTP, hashes each one, keeps exactly-once totals per account, and exports a journal. */
public final class EventTotals implements Application<EventTotals.Event> {
    record Event(String account, Integer amount) {
        Event {
            Objects.requireNonNull(account, "account is required");
            Objects.requireNonNull(amount, "amount is required");
        }
    }

    record HashedEvent(int amount, String digest) {}

    record Total(String account, long eventCount, long amount, String lastDigest) {
        Total addEvent(HashedEvent event) {
            return new Total(account, eventCount + 1, amount + event.amount(), event.digest());
        }
    }

    static final Codec<Event> EVENT = Json.createCodec(Event.class);
    static final Codec<HashedEvent> HASHED_EVENT = Json.createCodec(HashedEvent.class);
    static final Codec<Total> TOTAL = Json.createCodec(Total.class);

    private final HttpListener listener;
    private final Path exportFile;

    public EventTotals(Settings settings, NodeSettings nodeSettings) {
        listener = HttpListener.readSettings(settings, nodeSettings, "application");
        exportFile = nodeSettings.dataDirectory().resolve("export.jsonl");
    }

    @Override
    public Graph<Event> createGraph() throws IOException {
        return Graph.fromSource("ingest", EVENT)
                .addStatelessStage("hash", new HashStage(), HASHED_EVENT)
                .addKeyedStage("total", new TotalStage())
                .addDeferredStage("export", new ExportStage(new FileOutputStream(exportFile.toFile(), true)));
    }

    @Override
    public void startFrontEnds(Services<Event> services) {
        KeyedClient totals = services.runtime().getKeyedClient();
        new HttpFrontEnd<>(services.runtime().getSource())
                .addSourceRoute("/events", request -> EVENT.decode(request.body()), Event::account)
                .addQueryRoute("/totals", request -> totals.runQuery(request.requireParameter("account"), new byte[0]))
                .start(services.eventLoopGroup(), listener);
    }

    /** The CPU-heavy stage. It runs on whichever node is fastest, possibly twice. */
    static final class HashStage implements StatelessStage<Event, HashedEvent> {
        private static final int ROUND_COUNT = 4000;

        @Override
        public HashedEvent processItem(Event event, Body body) throws Exception {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            byte[] digest = body.openStream().readAllBytes();
            for (int round = 0; round < ROUND_COUNT; round++) {
                digest = sha256.digest(digest);
            }
            return new HashedEvent(event.amount(), HexFormat.of().formatHex(digest));
        }

        @Override
        public HashedEvent createFallback(Event event) {
            return new HashedEvent(event.amount(), "");
        }
    }

    /** Runs on the three replicas of an account, exactly once per event and in connection order. */
    static final class TotalStage implements KeyedStage<HashedEvent> {
        @Override
        public void applyItem(KeyedState state, HashedEvent event, BodyReference body) {
            Total total = readTotal(state).addEvent(event);
            state.putValue("total", TOTAL, total);
            state.emitOutput(TOTAL.encode(total), body);
        }

        @Override
        public byte[] runQuery(KeyedView state, byte[] query) {
            return TOTAL.encode(readTotal(state));
        }

        private static Total readTotal(KeyedView state) {
            return state.findValue("total", TOTAL).orElse(new Total(state.getKey(), 0, 0, ""));
        }
    }

    /** Appends each running total to the file of one replica, at least once and at low priority. */
    record ExportStage(FileOutputStream file) implements DeferredStage {
        @Override
        public byte[] processOutput(KeyedOutput output, Body body) throws IOException {
            // The line break comes first, so a line that a power loss truncated cannot damage the next one.
            file.write(("\n" + new String(output.value(), UTF_8)).getBytes(UTF_8));
            return new byte[0];
        }

        @Override
        public void flushOutputs() throws IOException {
            file.getFD().sync();
        }
    }
}
