package example;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.EmittingStage;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.KeyedCall;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.http.HttpFrontEnd;
import io.stageflow.server.http.HttpListener;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeSettings;
import java.io.IOException;
import java.util.List;

/** Scores each transfer, reviews the large ones, debits the payer and credits the payee. */
public final class Ledger implements Application<Ledger.Transfer> {
    record Transfer(String payer, String payee, int amount) {
        Transfer {
            checkEntry(payer, amount);
            checkEntry(payee, amount);
        }
    }

    record Credit(String account, int amount) {
        Credit {
            checkEntry(account, amount);
        }
    }

    record Scored(Transfer transfer, int risk, boolean isApproved) {}

    record Receipt(String status, long balance) {}

    static final Codec<Transfer> TRANSFER = Json.createCodec(Transfer.class);
    static final Codec<Credit> CREDIT = Json.createCodec(Credit.class);
    static final Codec<Scored> SCORED = Json.createCodec(Scored.class);
    static final Codec<Receipt> RECEIPT = Json.createCodec(Receipt.class);
    static final Codec<Long> AMOUNT = Json.createCodec(Long.class);
    static final KeyedCall.Query<String, Long> BALANCE =
            new KeyedCall.Query<>("balance", Codec.TEXT, AMOUNT, (account, _) -> readBalance(account));

    private final HttpListener listener;

    public Ledger(Settings settings, NodeSettings nodeSettings) {
        listener = HttpListener.readSettings(settings, nodeSettings, "application");
    }

    static Graph<Transfer> buildGraph() {
        GraphBuilder graph = new GraphBuilder();
        var transfers = graph.addSource("transfers", TRANSFER);
        var bySize = transfers
                .addStatelessStage("score", StatelessStage.of(Ledger::scoreTransfer, Ledger::rejectTransfer), SCORED)
                .branch(scored -> scored.transfer().amount() >= 1000);
        var review = StatelessStage.of(Ledger::reviewTransfer, (Scored scored) -> rejectTransfer(scored.transfer()));
        var debits = bySize.matching()
                .addStatelessStage("review", review, SCORED)
                .merge(bySize.others())
                .addKeyedStage("debit", new DebitStage());
        debits.merge(graph.addSource("deposits", CREDIT)).addKeyedStage("credit", new CreditStage(), debits);
        return graph.build(transfers);
    }

    @Override
    public Graph<Transfer> createGraph() {
        return buildGraph();
    }

    @Override
    public void startFrontEnds(Services<Transfer> services) {
        var deposits = services.runtime().getSource("deposits", CREDIT);
        var accounts = services.runtime().getKeyedClient("credit");
        new HttpFrontEnd<>(services.runtime().getSource())
                .addResultRoute("/transfers", Ledger::parseTransfer, Transfer::payer)
                .addSourceRoute("/deposits", deposits, request -> CREDIT.decode(request.body()), Credit::account)
                .addQueryRoute(
                        "/balance",
                        request -> accounts.runQuery(request.requireParameter("account"), BALANCE, "")
                                .thenApply(AMOUNT::encode))
                .start(services.eventLoopGroup(), listener);
    }

    /** The front end checks only the request's own key. */
    private static Transfer parseTransfer(HttpFrontEnd.Request request) throws IOException {
        Transfer transfer = TRANSFER.decode(request.body());
        Graph.checkKey(transfer.payee());
        return transfer;
    }

    /** Stands for a fraud model: round amounts are risky. */
    private static Scored scoreTransfer(Transfer transfer) {
        return new Scored(transfer, transfer.amount() % 100 == 0 ? 80 : 10, true);
    }

    private static Scored reviewTransfer(Scored scored) {
        return scored.risk() < 50 ? scored : rejectTransfer(scored.transfer());
    }

    private static Scored rejectTransfer(Transfer transfer) {
        return new Scored(transfer, 100, false);
    }

    private static long readBalance(KeyedView account) {
        return account.findValue("balance", AMOUNT).orElse(0L);
    }

    private static void checkEntry(String account, int amount) {
        if (account == null || Graph.checkKeyLength(account).isEmpty() || amount <= 0) {
            throw new IllegalArgumentException("expected an account and a positive amount");
        }
    }

    /** The debit and the emitted credit are committed together, so no failure creates or destroys money. */
    static final class DebitStage implements EmittingStage<Scored, Credit> {
        @Override
        public void applyItem(KeyedState payer, Scored scored, BodyReference body) {
            Transfer transfer = scored.transfer();
            long remainder = readBalance(payer) - transfer.amount();
            String status = !scored.isApproved() ? "rejected" : remainder < 0 ? "insufficient funds" : "paid";
            if (status.equals("paid")) {
                payer.putValue("balance", AMOUNT, remainder);
                emitItem(payer, transfer.payee(), new Credit(transfer.payee(), transfer.amount()));
            }
            payer.setResult(RECEIPT, new Receipt(status, readBalance(payer)));
        }

        @Override
        public Codec<Credit> getOutputCodec() {
            return CREDIT;
        }
    }

    static final class CreditStage implements KeyedStage<Credit> {
        @Override
        public void applyItem(KeyedState payee, Credit credit, BodyReference body) {
            payee.putValue("balance", AMOUNT, Math.addExact(readBalance(payee), credit.amount()));
        }

        @Override
        public List<KeyedCall<?, ?>> listCalls() {
            return List.of(BALANCE);
        }
    }
}
