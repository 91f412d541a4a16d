package io.stageflow.server.mail;

import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.scanner.ClamdScanner;
import io.stageflow.mail.scanner.ExternalScanStage;
import io.stageflow.mail.scanner.ExternalScanner;
import io.stageflow.mail.scanner.RspamdScanner;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Reads {@code score.clamd} and {@code score.rspamd}. */
final class ScannerConfiguration {
    private ScannerConfiguration() {}

    /** Returns {@code builtInStage}, extended by the configured scanners. */
    static StatelessStage<Envelope, Delivery> addScanners(
            Settings settings, StatelessStage<Envelope, Delivery> builtInStage) {
        List<ExternalScanner> scanners = new ArrayList<>();
        settings.find("score.clamd", ScannerConfiguration::parseAddress)
                .map(ClamdScanner::new)
                .ifPresent(scanners::add);
        settings.find("score.rspamd", ScannerConfiguration::parseAddress)
                .map(RspamdScanner::new)
                .ifPresent(scanners::add);
        if (scanners.isEmpty()) {
            return builtInStage;
        }
        ExternalScanStage stage = new ExternalScanStage(builtInStage, scanners);
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("scanner-ping").daemon().factory())
                .scheduleWithFixedDelay(stage::checkDaemons, 0, 1, TimeUnit.SECONDS);
        return stage;
    }

    private static SocketAddress parseAddress(String value) throws IOException {
        return value.startsWith("/") ? UnixDomainSocketAddress.of(value) : Settings.resolveAddress(value);
    }
}
