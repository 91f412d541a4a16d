package io.stageflow.mail.imap;

import io.stageflow.mail.directory.UserStore;
import java.util.List;

/** A user with the fixture's password, whose mailbox is its address. */
class StubUser implements UserStore.User {
    final String address;

    StubUser(String address) {
        this.address = address;
    }

    @Override
    public List<String> getAddresses() {
        return List.of(address);
    }

    @Override
    public long getQuotaBytes() {
        return 0;
    }

    @Override
    public long getCredentialVersion() {
        return 0;
    }

    @Override
    public boolean checkPassword(String password) {
        return password.equals(ImapFixture.PASSWORD);
    }

    @Override
    public String findCachedMailbox() {
        return address;
    }

    @Override
    public String resolveMailbox() {
        return address;
    }

    @Override
    public void attachMailbox(String mailbox) {}
}
