package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.smtp.SmtpFixture;
import io.stageflow.testsupport.ExpectedFailure;
import java.net.InetAddress;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The failed logins of other clients do not lock a user out. */
class AccountLockoutTest {
    private final LoginThrottle throttle = new LoginThrottle(SmtpFixture.createRuntime(), () -> 0);

    @Test
    @ExpectedFailure(issue = "KB39", message = "login with the correct password from a new address")
    void admitsTheOwnerFromANewAddress() {
        assertThat(tryLogin("127.0.1.1", Optional.of("ann"))).isTrue();
        for (int index = 1; index <= LoginLimits.ACCOUNT_BURST_COUNT; index++) {
            assertThat(tryLogin("127.0.0." + index, Optional.empty())).isFalse();
        }
        assertThat(tryLogin("127.0.1.2", Optional.of("ann")))
                .as("login with the correct password from a new address")
                .isTrue();
    }

    private boolean tryLogin(String clientAddress, Optional<String> passwordCheckResult) {
        try {
            return throttle.runAttempt(InetAddress.ofLiteral(clientAddress), "ann", () -> passwordCheckResult)
                    .isPresent();
        } catch (ImapException _) {
            return false;
        }
    }
}
