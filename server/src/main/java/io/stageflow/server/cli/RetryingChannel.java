package io.stageflow.server.cli;

import io.stageflow.mail.backup.StoredMailClient;
import io.stageflow.mail.backup.TransferException;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.UserError;
import java.time.Duration;
import java.util.Map;

/** Repeats requests through a failover, once a node has answered. */
record RetryingChannel(AdminClient admin) implements StoredMailClient.Channel {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    static StoredMailClient createClient(AdminClient admin) {
        return new StoredMailClient(new RetryingChannel(admin));
    }

    @Override
    public <T> T sendName(String path, String name, Class<T> responseType) {
        return repeatCall(() -> admin.sendRequest("POST", path, Map.of("name", name), responseType));
    }

    @Override
    public byte[] sendBytes(String path, byte[] request) {
        return repeatCall(() -> admin.exchangeBytes(path, request));
    }

    private <T> T repeatCall(AdminClient.Call<T> call) {
        try {
            return AdminClient.repeatCall(call, admin.hasReachedNode() ? RETRY_TIMEOUT : Duration.ZERO, _ -> {});
        } catch (UserError error) {
            throw new TransferException(error, error.isTemporary());
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new TransferException(interruption, /* isClusterUnavailable= */ true);
        }
    }
}
