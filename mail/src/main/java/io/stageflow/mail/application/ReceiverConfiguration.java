package io.stageflow.mail.application;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.sender.DnsBlocklists;
import io.stageflow.mail.sender.SenderClass;
import io.stageflow.mail.smtp.EdgeSettings;
import io.stageflow.mail.smtp.SmtpServer;
import io.stageflow.mail.smtp.SmtpSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code smtp.*} settings and {@code load_balancers}. */
record ReceiverConfiguration(SmtpSettings smtpSettings, Path rulesFile) {
    /**
     * A TLS connection holds up to about 64 KiB off the heap; connections may take half as much as the memory budget.
     */
    private static final int BUDGET_BYTES_PER_CONNECTION = 128 * 1024;

    private static final int MAX_MESSAGE_SIZE_MIB = 1024;
    private static final int DNS_PORT = 53;
    private static final Pattern RESOLVER_WITH_PORT = Pattern.compile("(\\[.*]|[^:]*):([0-9]{1,5})");

    private enum BlocklistAction {
        REJECT,
        DEPRIORITIZE
    }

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
        EdgeSettings edge = readEdgeSettings(settings);
        SmtpSettings smtpSettings = settings.require(
                "hostname",
                hostname -> new SmtpSettings(
                        settings.require("smtp.listen", Settings::resolveListenAddress),
                        hostname,
                        maxMessageSizeBytes,
                        maxConnectionCount,
                        settings.getList("smtp.trusted_relays", IpRange::parseRange),
                        settings.getList("load_balancers", IpRange::parseRange),
                        edge));
        return new ReceiverConfiguration(
                smtpSettings, nodeSettings.dataDirectory().resolve("sender-rules"));
    }

    static EdgeSettings readEdgeSettings(Settings settings) {
        return new EdgeSettings(
                settings.find("lmtp.listen", Settings::resolveListenAddress).orElse(null),
                settings.find("smtp.relay_authserv_id", ReceiverConfiguration::parseAuthservId)
                        .orElse(""),
                new DnsBlocklists.Options(
                        settings.getList("smtp.blocklists", DnsBlocklists.Blocklist::parseBlocklist),
                        settings.getList("smtp.blocklist_resolvers", ReceiverConfiguration::parseResolverAddress),
                        settings.find("smtp.blocklist_action", Settings.createEnumParser(BlocklistAction.class))
                                                .orElse(BlocklistAction.REJECT)
                                        == BlocklistAction.REJECT
                                ? SenderClass.BLOCKED
                                : SenderClass.SPAM),
                ScannerConfiguration.readScansBeforeReply(settings));
    }

    private static String parseAuthservId(String value) {
        if (!value.matches("[^\\s,;]+")) {
            throw new IllegalArgumentException("expected one id, such as mx.example.com, which all relays write");
        }
        return value;
    }

    /** A host name would need a resolver itself. */
    private static InetSocketAddress parseResolverAddress(String value) {
        Matcher matcher = RESOLVER_WITH_PORT.matcher(value);
        boolean hasPort = matcher.matches();
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(hasPort ? matcher.group(1) : value);
        if (address == null) {
            throw new IllegalArgumentException("expected an IP address with an optional port, such as 127.0.0.1:53");
        }
        return new InetSocketAddress(address, hasPort ? Integer.parseInt(matcher.group(2)) : DNS_PORT);
    }

    static Settings.ValueParser<Integer> createConnectionCountParser() {
        return Settings.createIntegerParser(1, Math.clamp(getDescriptorLimit() / 2, 1, Integer.MAX_VALUE));
    }

    private static long getDescriptorLimit() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }

    /** {@code stopActions} receives what must run before the process ends. */
    SmtpServer startServer(
            Application.Services<Envelope> services,
            UserDirectory directory,
            MailEventLog events,
            Supplier<@Nullable SslContext> tlsContext,
            List<Runnable> stopActions)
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
        SenderHistoryFile historyFile = new SenderHistoryFile(server.getSenders(), rulesFile.resolveSibling(""));
        historyFile.startSaving();
        stopActions.add(historyFile::saveHistories);
        server.start();
        return server;
    }
}
