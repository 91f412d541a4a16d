package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stageflow.mail.lifecycle.AccountLookup;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.LdapAccounts;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which mailbox the address of deleted LDAP entries names. */
class LdapFormerMailboxTest {
    private static final String JONES = "jones@a.test";
    private static final String MILLER = "miller@a.test";
    private static final String SMITH = "smith@a.test";

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final AccountRegistry registry = new AccountRegistry(cluster, () -> 0);
    private final LdapAccounts accounts = new LdapAccounts(registry, List.of(), _ -> true);
    private final AccountLookup lookup = new AccountLookup(registry, null);

    @BeforeEach
    void addUsers() {
        registry.readChanges();
        accounts.completeScan();
        deliverMessage("first", SMITH);
        deliverMessage("second", MILLER);
    }

    @Test
    void findsTheOnlyMailboxOfAnAddress() {
        deliverMessage("first", JONES);
        assertThat(lookup.findRecordedMailbox(JONES)).isEqualTo(SMITH);
        assertThat(lookup.findRecordedMailbox(MILLER)).isEqualTo(MILLER);
        String mailboxKey = AccountRegistry.createMailboxKey(MILLER, "third");
        assertThat(lookup.findFormerMailbox(mailboxKey)).isEqualTo(mailboxKey);
    }

    @Test
    void refusesAnAddressToWhichAUserReturned() {
        deliverMessage("first", JONES);
        deliverMessage("second", SMITH);
        deliverMessage("first", SMITH);
        assertAmbiguous(SMITH, MILLER);
    }

    @Test
    void refusesAnAdditionalAddressThatSortsFirst() {
        deliverMessage("first", MILLER, SMITH);
        assertAmbiguous(MILLER, SMITH);
    }

    @Test
    void refusesAnAdditionalAddressThatSortsLast() {
        deliverMessage("second", MILLER, SMITH);
        assertAmbiguous(SMITH, MILLER);
    }

    @Test
    void refusesAnAddressWithTheMailOfAnUnrecordedUser() {
        cluster.deliverMessage(JONES);
        deliverMessage("first", JONES);
        assertAmbiguous(JONES, SMITH);
    }

    /** The registry has this state too if the second entry had the address between two lookups. */
    @Test
    void refusesAnAddressWhoseLastUserWasNeverLookedUpThere() {
        assertAmbiguous(SMITH, SMITH);
    }

    @Test
    void refusesAnAddressWhoseMailPredatesLdap() {
        cluster.deliverMessage(JONES);
        assertAmbiguous(JONES, JONES);
    }

    private void assertAmbiguous(String address, String candidateMailbox) {
        assertThat(catchThrowable(() -> lookup.findFormerMailbox(address)))
                .as("refusal of address=%s", address)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll(candidateMailbox, "--key");
    }

    private void deliverMessage(String entryId, String... addresses) {
        LdapAccounts.User user = new LdapAccounts.User(entryId, List.of(addresses), 1, 1);
        cluster.deliverMessage(
                Objects.requireNonNullElseGet(accounts.findCachedMailbox(user), () -> accounts.resolveMailbox(user)));
    }
}
