package io.stageflow.simulation.keyed;

import static io.stageflow.simulation.SimulatedCluster.INTEGER_CODEC;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;

/** Adds each item or command to a balance. It emits an item's amount and releases its body before it can overflow. */
class LedgerStage implements KeyedStage<Integer> {
    @Override
    public void applyItem(KeyedState state, Integer amount, BodyReference body) {
        state.emitOutput(INTEGER_CODEC.encode(amount), body);
        state.releaseBody(body);
        applyCommand(state, INTEGER_CODEC.encode(amount));
    }

    @Override
    public byte[] applyCommand(KeyedState state, byte[] amount) {
        int balance = readBalance(state);
        state.putValue("balance", INTEGER_CODEC, 0); // An overflow must undo this write.
        state.putValue(
                "balance",
                INTEGER_CODEC,
                computeBalance(state, balance, Codec.decodeTrusted(INTEGER_CODEC::decode, amount)));
        return new byte[0];
    }

    @Override
    public byte[] runQuery(KeyedView state, byte[] query) {
        if (query.length > 0) {
            throw new IllegalArgumentException("query must be empty");
        }
        return INTEGER_CODEC.encode(readBalance(state));
    }

    int computeBalance(KeyedView state, int balance, int amount) {
        return Math.addExact(balance, amount);
    }

    private static int readBalance(KeyedView state) {
        return state.findValue("balance", INTEGER_CODEC).orElse(0);
    }

    /** Version 2 charges a fee of 1 for each amount, and limits the balance instead of throwing. */
    static class WithFee extends LedgerStage {
        @Override
        public int getVersion() {
            return 2;
        }

        @Override
        public int getOldestVersion() {
            return 1;
        }

        @Override
        int computeBalance(KeyedView state, int balance, int amount) {
            return state.getStageVersion() < 2
                    ? super.computeBalance(state, balance, amount)
                    : Math.clamp((long) balance + amount - 1, Integer.MIN_VALUE, Integer.MAX_VALUE);
        }
    }
}
