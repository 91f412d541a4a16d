package io.stageflow.mail.imap;

import io.stageflow.mail.sieve.Script;
import java.io.IOException;

/** Parses a command of ManageSieve, whose clients send every literal without waiting. */
final class ManageSieveReader extends CommandReader {
    /** A script, and the other arguments of its command. */
    private static final int MAX_COMMAND_BYTES = Script.MAX_SIZE_BYTES + 2048;

    ManageSieveReader(ImapConnection connection) throws IOException {
        super(connection, MAX_COMMAND_BYTES, new FolderNames('/'));
    }

    @Override
    boolean isLiteralSynchronizing() {
        return false;
    }

    @Override
    String readMechanism() throws IOException {
        return readString();
    }

    @Override
    String formatChallenge(String base64) {
        return "\"" + base64 + "\"";
    }
}
