package io.stageflow.mail.application;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.ssl.SslContext;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.smtp.SmtpServer;
import io.stageflow.mail.smtp.SmtpSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@code smtp.*} settings and {@code load_balancers}. */
record ReceiverConfiguration(SmtpSettings smtpSettings, Path rulesFile) {
    /**
     * A TLS connection holds up to about 64 KiB off the heap; connections may take half as much as the memory budget.
     */
    private static final int BUDGET_BYTES_PER_CONNECTION = 128 * 1024;

    private static final int MAX_MESSAGE_SIZE_MIB = 1024;

    static ReceiverConfiguration readSettings(Settings settings, NodeSettings nodeSettings) {
        int maxConnectionCount = settings.find("smtp.max_connections", createConnectionCountParser())
                .orElse((int) Math.min(
                        getDescriptorLimit() / 4, nodeSettings.memoryBudgetBytes() / BUDGET_BYTES_PER_CONNECTION));
        long maxMessageSizeBytes = settings.find(
                        "smtp.max_message_mib", Settings.createIntegerParser(1, MAX_MESSAGE_SIZE_MIB))
                .map(sizeMib -> (long) sizeMib << 20)
                .orElse(SmtpSettings.DEFAULT_MAX_MESSAGE_SIZE_BYTES);
        // Sender priority is always strict. Files that name the setting remain valid.
        var _ = settings.find("smtp.strict_sender_priority", Settings::parseBoolean);
        boolean scansBeforeReply = ScannerConfiguration.readScansBeforeReply(settings);
        SmtpSettings smtpSettings = settings.require(
                "hostname",
                hostname -> new SmtpSettings(
                        settings.require("smtp.listen", Settings::resolveListenAddress),
                        hostname,
                        maxMessageSizeBytes,
                        maxConnectionCount,
                        settings.getList("smtp.trusted_relays", IpRange::parseRange),
                        settings.getList("load_balancers", IpRange::parseRange),
                        scansBeforeReply));
        return new ReceiverConfiguration(
                smtpSettings, nodeSettings.dataDirectory().resolve("sender-rules"));
    }

    static Settings.ValueParser<Integer> createConnectionCountParser() {
        return Settings.createIntegerParser(1, Math.clamp(getDescriptorLimit() / 2, 1, Integer.MAX_VALUE));
    }

    private static long getDescriptorLimit() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }

    SmtpServer startServer(
            Application.Services<Envelope> services,
            UserDirectory directory,
            MailEventLog events,
            Supplier<@Nullable SslContext> tlsContext)
            throws IOException {
        SmtpServer server = new SmtpServer(
                smtpSettings,
                services.eventLoopGroup(),
                services.runtime(),
                directory,
                events,
                tlsContext,
                services.metrics());
        new SenderRoutes(server.getSenders(), rulesFile).addRoutes(services.adminServer(), services.operations());
        new SenderHistoryFile(server.getSenders(), rulesFile.resolveSibling("")).startSaving();
        server.start();
        return server;
    }
}
