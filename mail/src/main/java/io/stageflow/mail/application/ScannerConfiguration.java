package io.stageflow.mail.application;

import io.stageflow.mail.scanner.ClamdScanner;
import io.stageflow.mail.scanner.ClientHostnames;
import io.stageflow.mail.scanner.Daemon;
import io.stageflow.mail.scanner.ExternalScanStage;
import io.stageflow.mail.scanner.ExternalScanner;
import io.stageflow.mail.scanner.RspamdScanner;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the {@code score.*} settings. */
final class ScannerConfiguration {
    private ScannerConfiguration() {}

    /** Returns the stage of the configured scanners, or null if there are none. */
    static @Nullable ExternalScanStage createScanStage(Settings settings, String hostname) {
        List<ExternalScanner> scanners = new ArrayList<>();
        Duration timeout =
                settings.find("score.scan_timeout", Settings::parseDuration).orElse(Daemon.DEFAULT_SCAN_TIMEOUT);
        settings.find("score.clamd", value -> new Daemon(parseAddress(value), timeout))
                .map(ClamdScanner::new)
                .ifPresent(scanners::add);
        settings.find("score.rspamd", value -> new Daemon(parseAddress(value), timeout))
                .map(daemon -> new RspamdScanner(daemon, hostname, ClientHostnames::findHostname))
                .ifPresent(scanners::add);
        if (scanners.isEmpty()) {
            return null;
        }
        ExternalScanStage stage = new ExternalScanStage(scanners);
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("scanner-ping").daemon().factory())
                .scheduleWithFixedDelay(stage::checkDaemons, 0, 1, TimeUnit.SECONDS);
        return stage;
    }

    static boolean readScansBeforeReply(Settings settings) {
        String key = "score.rspamd_before_reply";
        boolean scansBeforeReply = settings.find(key, Settings::parseBoolean).orElse(false);
        if (scansBeforeReply && settings.find("score.rspamd", value -> value).isEmpty()) {
            throw settings.createError(key, "needs score.rspamd");
        }
        return scansBeforeReply;
    }

    static ScoreStage createScoreStage(Settings settings, String hostname) throws IOException {
        SpamModel defaultModel = SpamModel.loadDefault();
        SignatureSet testSignatures = SignatureSet.loadFiles(List.of());
        return new ScoreStage(
                hostname,
                settings.findReloadable("score.model_file", value -> SpamModel.loadFile(settings.resolvePath(value)))
                        .orElse(() -> defaultModel),
                settings.findReloadable(
                                "score.signature_files",
                                _ -> SignatureSet.loadFiles(
                                        settings.getList("score.signature_files", settings::resolvePath)))
                        .orElse(() -> testSignatures));
    }

    static SocketAddress parseAddress(String value) {
        return value.startsWith("/") ? UnixDomainSocketAddress.of(value) : Settings.parseAddress(value);
    }
}
