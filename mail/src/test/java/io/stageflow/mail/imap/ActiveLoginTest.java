package io.stageflow.mail.imap;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.UserDirectory.Account;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class ActiveLoginTest {
    @Test
    void terminatesTheSessionUnlessTheDirectoryConfirmsItsMailbox() {
        Account initial = new Account("ann@a.test", 1);
        Account renewed = new Account("ann@a.test", 2);
        List<CompletableFuture<Optional<Account>>> laterAnswers = List.of(
                completedFuture(Optional.empty()),
                completedFuture(Optional.of(new Account("other@a.test", 2))),
                CompletableFuture.failedFuture(new UnavailableException("no server answers")),
                new CompletableFuture<>());
        List<String> reasons = new CopyOnWriteArrayList<>();
        List<ActiveLogin> logins = laterAnswers.stream()
                .map(answer -> new ActiveLogin(
                        initial,
                        Duration.ofSeconds(1),
                        ForkJoinPool.commonPool(),
                        account -> account.equals(initial) ? completedFuture(Optional.of(renewed)) : answer,
                        reasons::add))
                .toList();
        await().until(() -> reasons.size() == logins.size());
        assertThat(logins).extracting(ActiveLogin::getAccount).containsOnly(renewed);
        assertThat(reasons).filteredOn(reason -> reason.contains("has changed")).hasSize(2);
    }
}
