package io.stageflow.server.admin;

import io.stageflow.server.config.Settings;
import io.stageflow.server.tls.BearerToken;
import java.nio.file.Path;

/** Where a client of the admin API finds its token, and which scheme that token is meant for. */
public sealed interface AdminCredentials {
    /** The output of {@code stageflow certificates}. Its token is sent only over HTTPS. */
    record Directory(Path directory) implements AdminCredentials {}

    /** The token of a node that serves plain HTTP. */
    record TokenFile(Path file) implements AdminCredentials {}

    /** Reaches only the routes that need no token. */
    record Anonymous() implements AdminCredentials {}

    String DIRECTORY_KEY = "security.credentials_directory";
    String TOKEN_FILE_KEY = "security.admin_token_file";

    /** Returns the credentials of the node that {@code settings} configures. */
    static AdminCredentials readSettings(Settings settings) {
        return settings.<AdminCredentials>find(DIRECTORY_KEY, value -> new Directory(settings.resolvePath(value)))
                .orElseGet(() -> new TokenFile(settings.find(TOKEN_FILE_KEY, settings::resolvePath)
                        .orElseGet(() -> settings.require("data_directory", settings::resolvePath)
                                .resolve(BearerToken.ADMIN_FILE_NAME))));
    }

    default String getScheme() {
        return this instanceof Directory ? "https" : "http";
    }
}
