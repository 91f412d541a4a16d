package io.stageflow.mail.application;

import io.stageflow.mail.learn.LearningRules;
import io.stageflow.mail.learn.RspamdLearner;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.scanner.Daemon;
import io.stageflow.mail.scanner.RspamdController;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The consumers of the change feed: the admin API, and the learner of {@code score.rspamd_controller}. */
record ChangeFeedConfiguration(
        char hierarchyDelimiter, @Nullable RspamdController rspamd, LearningRules rules) {
    private static final Duration LEARN_TIMEOUT = Duration.ofSeconds(10);

    static ChangeFeedConfiguration readSettings(Settings settings, char hierarchyDelimiter) {
        RspamdController rspamd = settings.find("score.rspamd_controller", ScannerConfiguration::parseAddress)
                .map(address -> new RspamdController(
                        new Daemon(address, LEARN_TIMEOUT),
                        settings.find("score.rspamd_password", value -> value).orElse("")))
                .orElse(null);
        List<String> ignoredNames = settings.getList("score.rspamd_trash_folders", name -> name);
        return new ChangeFeedConfiguration(
                hierarchyDelimiter,
                rspamd,
                new LearningRules(Stream.concat(LearningRules.DEFAULT_IGNORED_NAMES.stream(), ignoredNames.stream())
                        .toList()));
    }

    void startServices(Application.Services<?> services, AccountRegistry registry) {
        new ChangeRoutes(services.runtime().getChangeFeed(), hierarchyDelimiter).addRoutes(services.adminServer());
        if (rspamd != null) {
            new RspamdLearner(rspamd, rules, services.runtime(), registry, services.metrics()).start();
        }
    }
}
