package io.stageflow.mail.application;

import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.imap.ImapResources;
import io.stageflow.mail.imap.ImapServer;
import io.stageflow.mail.imap.ImapSettings;
import io.stageflow.mail.imap.ImapSettings.Protocol;
import io.stageflow.mail.imap.KnownClientStore;
import io.stageflow.mail.imap.LoginMethods;
import io.stageflow.mail.imap.LoginThrottle;
import io.stageflow.mail.lifecycle.MailboxInventory;
import io.stageflow.mail.lifecycle.RestoreTarget;
import io.stageflow.mail.lifecycle.RetentionRule;
import io.stageflow.mail.lifecycle.RetentionSweeper;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.FolderMessages;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.rescan.FallbackList;
import io.stageflow.mail.scanner.ExternalScanStage;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.search.IndexStage;
import io.stageflow.mail.smtp.SmtpServer;
import io.stageflow.mail.smtp.SmtpSettings;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.Application.Services;
import io.stageflow.server.node.ControlRoutes;
import io.stageflow.server.node.NodeSettings;
import io.stageflow.server.node.RequestLookup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The mail graph with its SMTP and IMAP front ends, configured from a node's settings. */
public final class MailApplication implements Application<Envelope> {
    private final NodeSettings nodeSettings;
    private final ReceiverConfiguration receiver;
    private final List<ImapSettings> imapListeners = new ArrayList<>();
    private final LoginMethods loginMethods;
    private final int maxImapConnectionCount;
    private final Path migrationDirectory;
    private final List<RetentionRule> retentionRules;
    private final DirectoryConfiguration directoryConfiguration;
    private final FilterConfiguration filters;
    private final ChangeFeedConfiguration changeFeed;

    private final ScoreStage scoreStage;
    private final @Nullable ExternalScanStage scanStage;
    private final PublicCertificate certificate;
    private final IndexUpgrade indexUpgrade;
    private final List<ImapServer> imapServers = new CopyOnWriteArrayList<>();
    private final List<Runnable> stopActions = new CopyOnWriteArrayList<>();
    private final CompletableFuture<FallbackList> fallbackList = new CompletableFuture<>();
    private volatile @Nullable SmtpServer smtpServer;

    public MailApplication(Settings settings, NodeSettings nodeSettings) throws IOException {
        this.nodeSettings = nodeSettings;
        receiver = ReceiverConfiguration.readSettings(settings, nodeSettings);
        loginMethods = LoginConfiguration.readSettings(settings);
        char delimiter = settings.find("imap.hierarchy_delimiter", MailApplication::parseDelimiter)
                .orElse('/');
        filters = FilterConfiguration.readSettings(
                settings, receiver.smtpSettings().hostname(), delimiter);
        changeFeed = ChangeFeedConfiguration.readSettings(settings, delimiter);
        imapListeners.add(
                settings.require("imap.listen", value -> createImapSettings(value, false, delimiter, Protocol.IMAP)));
        settings.find("imap.tls_listen", value -> createImapSettings(value, true, delimiter, Protocol.IMAP))
                .ifPresent(imapListeners::add);
        Protocol manageSieve = filters.canSend() ? Protocol.MANAGE_SIEVE_WITH_SMARTHOST : Protocol.MANAGE_SIEVE;
        settings.find("managesieve.listen", value -> createImapSettings(value, false, delimiter, manageSieve))
                .ifPresent(imapListeners::add);
        maxImapConnectionCount = settings.find(
                        "imap.max_connections", ReceiverConfiguration.createConnectionCountParser())
                .orElse(receiver.smtpSettings().maxConnectionCount());
        migrationDirectory = settings.find("migration.directory", settings::resolvePath)
                .orElse(nodeSettings.dataDirectory().resolve("migration"));
        retentionRules = settings.getList(
                "retention", text -> RetentionRule.parseRule(text, delimiter, Settings::parseDuration));
        if (retentionRules.stream().map(RetentionRule::folderName).distinct().count() < retentionRules.size()) {
            throw settings.createError("retention", "a folder has two rules");
        }
        directoryConfiguration = new DirectoryConfiguration(settings, nodeSettings.dataDirectory(), filters.canSend());
        scoreStage = ScannerConfiguration.createScoreStage(
                settings, receiver.smtpSettings().hostname());
        scanStage = ScannerConfiguration.createScanStage(
                settings, receiver.smtpSettings().hostname());
        certificate = new PublicCertificate(settings);
        indexUpgrade = new IndexUpgrade(getIndexDirectory());
    }

    private static char parseDelimiter(String value) {
        if (!value.matches("[./]")) {
            throw new IllegalArgumentException("expected a slash or a period");
        }
        return value.charAt(0);
    }

    private ImapSettings createImapSettings(String address, boolean usesImplicitTls, char delimiter, Protocol protocol)
            throws IOException {
        SmtpSettings smtp = receiver.smtpSettings();
        return new ImapSettings(
                Settings.resolveListenAddress(address),
                smtp.maxMessageSizeBytes(),
                usesImplicitTls,
                smtp.loadBalancers(),
                delimiter,
                protocol,
                loginMethods);
    }

    @Override
    public Graph<Envelope> createGraph() {
        IndexStage indexStage = new IndexStage(
                getIndexDirectory(), nodeSettings.memoryBudgetBytes() / 10, nodeSettings.erasurePeriod());
        indexStage.setExportCondition(indexUpgrade::isComplete);
        indexStage.setObserver((headerPrefix, body) ->
                FallbackVerdict.isFallback(headerPrefix) ? FallbackList.addMessageAsync(fallbackList, body) : null);
        return MailGraph.createGraph(
                scanStage,
                envelope -> scanStage != null && scanStage.needsScan(envelope),
                scoreStage,
                new MailboxStage(),
                filters.stage(),
                indexStage);
    }

    @Override
    public void startFrontEnds(Services<Envelope> services) throws IOException {
        addReindexRoute(services);
        certificate.registerMetrics(services.metrics());
        AccountRegistry registry = new AccountRegistry(services.runtime().getKeyedClient());
        fallbackList.complete(new FallbackList(registry, services.keys()));
        FallbackRoutes.addRoutes(services, fallbackList.join(), scanStage);
        indexUpgrade.start(registry, services.runtime().getDeferredClient(MailGraph.INDEX_STAGE)::rebuildLocalStore);
        UserDirectory directory = directoryConfiguration.startDirectory(services, registry);
        filters.startServices(services);
        changeFeed.startServices(services, registry);
        new TraceRoutes(services, directory).addRoutes();
        MailEventLog events = new MailEventLog(getEventDirectory());
        EventRoutes.addRoutes(events, nodeSettings.erasurePeriod(), services.adminServer(), services.operations());
        smtpServer = receiver.startServer(services, directory, events, certificate::getContext, stopActions);
        new MigrationRoutes(migrationDirectory, services.runtime(), directory, filters.canSend())
                .addRoutes(services.adminServer(), services.operations());
        MailboxInventory inventory = new MailboxInventory(
                services.keys(),
                services.runtime().getKeyedClient(),
                services.runtime().getBodyReader(),
                registry,
                directory);
        new LifecycleRoutes(
                        services.adminServer(),
                        inventory,
                        new RestoreTarget(
                                inventory,
                                services.runtime().getSource(MailGraph.IMPORT_STAGE, MailGraph.ENVELOPE),
                                directory))
                .addRoutes(services.operations());
        new RetentionSweeper(inventory, retentionRules, new NodeClocks(services.operations())::readClocks).start();
        ImapResources imapResources = new ImapResources(
                maxImapConnectionCount,
                nodeSettings.getFrontEndMemoryBytes(),
                services.coreLimit(),
                services.metrics());
        services.runtime().addOutputListener(MailGraph.SCORE_STAGE, (_, _) -> imapResources.recordMessage());
        LoginThrottle loginThrottle = new LoginThrottle(
                services.runtime(), new KnownClientStore(registry, Thread::startVirtualThread), System::nanoTime);
        services.metrics()
                .registerCounter("imap_failed_logins", "Logins with wrong credentials", loginThrottle::getFailureCount);
        for (ImapSettings imapSettings : imapListeners) {
            ImapServer server = new ImapServer(
                    imapSettings,
                    imapResources,
                    loginThrottle,
                    events,
                    services.eventLoopGroup(),
                    services.runtime(),
                    directory,
                    certificate::getContext,
                    services.metrics());
            server.start();
            imapServers.add(server);
        }
    }

    @Override
    public Set<String> findReferencedRequests(GraphRuntime<Envelope> runtime, String key, Set<String> requestIds) {
        return Filters.isForwardKey(key)
                ? Set.of()
                : FolderMessages.streamMailbox(new MailboxClient(runtime.getKeyedClient(), key))
                        .map(FolderMessages.Entry::message)
                        .map(message -> RequestLookup.getRequestId(StoredMessages.getBodyReference(message)))
                        .filter(requestIds::contains)
                        .collect(Collectors.toSet());
    }

    @Override
    public void stopFrontEnds() {
        Objects.requireNonNull(smtpServer).closeGracefully();
        imapServers.forEach(ImapServer::close);
        stopActions.forEach(Runnable::run);
    }

    @Override
    public int getWeightPercent() {
        return Objects.requireNonNull(smtpServer).getWeightPercent();
    }

    private static void addReindexRoute(Services<Envelope> services) {
        services.operations().addOperation("reindex", _ -> {
            services.runtime()
                    .getDeferredClient(MailGraph.INDEX_STAGE)
                    .rebuildLocalStore()
                    .join();
            return true;
        });
        services.adminServer().addRoute("POST", "/reindex", exchange -> {
            int nodeId = ControlRoutes.getNodeIdParameter(exchange, services.operations());
            var result = services.operations()
                    .runOnNode(nodeId, "reindex", "", Boolean.class, Duration.ofMinutes(1))
                    .join();
            return AdminServer.Response.createJson(result.error() == null ? 200 : 503, result);
        });
    }

    @Override
    public List<Path> listDataPaths() {
        return List.of(getIndexDirectory(), getEventDirectory());
    }

    private Path getEventDirectory() {
        return nodeSettings.dataDirectory().resolve("events");
    }

    private Path getIndexDirectory() {
        return nodeSettings.dataDirectory().resolve("index");
    }
}
