package io.stageflow.server.mail;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.FileUserStore;
import io.stageflow.mail.directory.LdapUserStore;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.StoredDirectory;
import io.stageflow.mail.directory.SyntheticDirectory;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.Settings;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads the {@code directory.*} settings. */
final class DirectoryConfiguration {
    private enum Type {
        FILE,
        LDAP,
        SYNTHETIC
    }

    private final UserDirectory directory;
    private @Nullable FileUserStore fileStore;

    DirectoryConfiguration(Settings settings, Path dataDirectory) {
        Type type = settings.require("directory.type", Settings.createEnumParser(Type.class));
        if (type == Type.SYNTHETIC) {
            directory = new SyntheticDirectory(
                    settings.requireString("directory.domain"),
                    settings.require("directory.mailbox_count", Settings.createIntegerParser(1, Integer.MAX_VALUE)),
                    settings.requireString("directory.password"));
            return;
        }
        Set<String> names = settings.require(
                "directory.domains", _ -> Set.copyOf(settings.getList("directory.domains", name -> name)));
        LocalDomains domains = settings.require("directory.postmaster", address -> new LocalDomains(names, address));
        if (type == Type.FILE) {
            fileStore = settings.require(
                    "directory.file",
                    path -> new FileUserStore(
                            settings.resolvePath(path),
                            PrivateFiles.createDirectories(dataDirectory).resolve("users.index"),
                            domains));
        }
        directory = new StoredDirectory(fileStore != null ? fileStore : createLdapStore(settings), domains);
    }

    /** Starts background work and returns the directory. */
    UserDirectory startDirectory(Metrics metrics) {
        if (fileStore != null) {
            fileStore.startReloading(metrics);
        }
        return directory;
    }

    private static LdapUserStore createLdapStore(Settings settings) {
        BiFunction<String, String, String> getOrDefault = (key, defaultValue) ->
                settings.find("directory.ldap." + key, value -> value).orElse(defaultValue);
        var options = new LdapUserStore.Options(
                settings.getList("directory.ldap.urls", url -> url),
                getOrDefault.apply("bind_dn", ""),
                getOrDefault.apply("bind_password", ""),
                settings.requireString("directory.ldap.base_dn"),
                getOrDefault.apply("filter", LdapUserStore.DEFAULT_FILTER),
                getOrDefault.apply("mailbox_attribute", "mail"),
                getOrDefault.apply("quota_attribute", "mailQuota"));
        return settings.require("directory.ldap.urls", _ -> new LdapUserStore(options));
    }
}
