package io.stageflow.mail.application;

import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.mail.directory.FileUserStore;
import io.stageflow.mail.directory.IdLookup;
import io.stageflow.mail.directory.LdapUserStore;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.MailboxAssignments;
import io.stageflow.mail.directory.StoredDirectory;
import io.stageflow.mail.directory.SyntheticDirectory;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.directory.UserStore;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application.Services;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** Reads the {@code directory.*} settings. */
final class DirectoryConfiguration {
    private enum Type {
        FILE,
        LDAP,
        SYNTHETIC
    }

    private final BiFunction<Services<?>, AccountRegistry, UserDirectory> directoryStarter;

    DirectoryConfiguration(Settings settings, Path dataDirectory, boolean canForward) {
        Type type = settings.require("directory.type", Settings.createEnumParser(Type.class));
        if (type == Type.SYNTHETIC) {
            UserDirectory directory = new SyntheticDirectory(
                    settings.requireString("directory.domain"),
                    settings.require("directory.mailbox_count", Settings.createIntegerParser(1, Integer.MAX_VALUE)),
                    settings.requireString("directory.password"));
            directoryStarter = (_, _) -> directory;
            return;
        }
        Set<String> names = settings.require(
                "directory.domains", _ -> Set.copyOf(settings.getList("directory.domains", name -> name)));
        LocalDomains domains =
                settings.require("directory.postmaster", address -> new LocalDomains(names, address, canForward));
        UserStore store = type == Type.LDAP
                ? createLdapStore(settings)
                : settings.require(
                        "directory.file",
                        path -> new FileUserStore(
                                settings.resolvePath(path),
                                PrivateFiles.createDirectories(dataDirectory).resolve("users.index"),
                                domains));
        directoryStarter = (services, registry) -> {
            if (store instanceof FileUserStore fileStore) {
                fileStore.setFormatCondition(() -> services.operations().hasFormatVersion(FormatVersions.ACCOUNT_IDS));
                new UserFileRoutes(fileStore, new IdLookup(fileStore, domains))
                        .addRoutes(services.adminServer(), services.operations());
            }
            if (store instanceof LdapUserStore ldapStore) {
                new LdapRoutes(ldapStore).addRoutes(services.adminServer());
            }
            StoredDirectory directory = new StoredDirectory(store, domains, registry, services.metrics());
            new DirectoryRoutes(new MailboxAssignments(directory, registry)).addRoutes(services.adminServer());
            return directory;
        };
    }

    /** Starts background work, adds the admin routes and returns the directory. */
    UserDirectory startDirectory(Services<?> services, AccountRegistry registry) {
        return directoryStarter.apply(services, registry);
    }

    private static LdapUserStore createLdapStore(Settings settings) {
        BiFunction<String, String, String> getOrDefault = (key, defaultValue) ->
                settings.find("directory.ldap." + key, value -> value).orElse(defaultValue);
        List<String> idAttributes = settings.getList("directory.ldap.id_attributes", name -> name);
        var options = new LdapUserStore.Options(
                settings.getList("directory.ldap.urls", url -> url),
                settings.getList("directory.ldap.referral_urls", url -> url),
                getOrDefault.apply("bind_dn", ""),
                getOrDefault.apply("bind_password", ""),
                settings.requireString("directory.ldap.base_dn"),
                getOrDefault.apply("filter", LdapUserStore.DEFAULT_FILTER),
                getOrDefault.apply("mailbox_attribute", "mail"),
                getOrDefault.apply("quota_attribute", "mailQuota"),
                idAttributes.isEmpty() ? LdapUserStore.DEFAULT_ID_ATTRIBUTES : idAttributes);
        return settings.require("directory.ldap.urls", _ -> new LdapUserStore(options));
    }
}
