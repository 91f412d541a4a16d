package io.stageflow.mail.imap;

import io.stageflow.mail.directory.TokenVerifier;
import io.stageflow.mail.directory.UserDirectory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The logins that a server allows beside a user's own password. The users with {@code masterUserNames} may open every
 * mailbox.
 */
public record LoginMethods(@Nullable TokenVerifier tokenVerifier, List<String> masterUserNames) {
    public static final LoginMethods PASSWORD_ONLY = new LoginMethods(null, List.of());

    public LoginMethods {
        masterUserNames =
                masterUserNames.stream().map(UserDirectory::normalizeUserName).toList();
    }

    List<String> listMechanisms() {
        return tokenVerifier == null ? List.of("PLAIN") : List.of("PLAIN", "OAUTHBEARER", "XOAUTH2");
    }

    boolean isMasterUser(String userName) {
        return !masterUserNames.isEmpty() && masterUserNames.contains(UserDirectory.normalizeUserName(userName));
    }
}
