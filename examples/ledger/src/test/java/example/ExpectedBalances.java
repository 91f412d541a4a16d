package example;

import static org.assertj.core.api.Assertions.assertThat;

import example.Ledger.Transfer;
import io.stageflow.core.graph.Codec;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The balances that follow from the receipts. Thread-safe. */
final class ExpectedBalances {
    static final int INITIAL_BALANCE = 5000;
    static final List<String> ACCOUNTS =
            IntStream.range(0, 200).mapToObj(index -> "account" + index).toList();

    final Map<String, Long> balances = new ConcurrentHashMap<>();
    final Map<String, Long> countsByStatus = new ConcurrentHashMap<>();

    ExpectedBalances() {
        ACCOUNTS.forEach(account -> balances.put(account, (long) INITIAL_BALANCE));
    }

    /** Accounts with a low index are far busier than the others. */
    static Transfer drawTransfer(SplittableRandom random) {
        Supplier<String> account = () -> ACCOUNTS.get(random.nextInt(1 + random.nextInt(ACCOUNTS.size())));
        return new Transfer(account.get(), account.get(), 10 * random.nextInt(1, 200));
    }

    void addReceipt(Transfer transfer, byte[] receipt) {
        String status = Codec.decodeTrusted(Ledger.RECEIPT::decode, receipt).status();
        countsByStatus.merge(status, 1L, Long::sum);
        if (status.equals("paid")) {
            balances.merge(transfer.payer(), (long) -transfer.amount(), Long::sum);
            balances.merge(transfer.payee(), (long) transfer.amount(), Long::sum);
        }
    }

    long countReceipts() {
        return countsByStatus.values().stream().mapToLong(Long::longValue).sum();
    }

    void assertBalances(Function<String, Long> reader) {
        Map<String, Long> actual = ACCOUNTS.stream().collect(Collectors.toMap(account -> account, reader));
        assertThat(actual.values().stream().mapToLong(Long::longValue).sum())
                .isEqualTo((long) INITIAL_BALANCE * ACCOUNTS.size());
        assertThat(actual).isEqualTo(balances).values().allMatch(balance -> balance >= 0);
    }
}
