package io.stageflow.server.mail;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.imap.ImapServer;
import io.stageflow.mail.imap.ImapSettings;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import io.stageflow.mail.search.IndexStage;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeSettings;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The mail graph with its SMTP and IMAP front ends, configured from a node's settings. */
public final class MailApplication implements Application<Envelope> {
    private final NodeSettings nodeSettings;
    private final ReceiverConfiguration receiver;
    private final ImapSettings imapSettings;
    private final DirectoryConfiguration directoryConfiguration;
    private final ScoreStage scoreStage;
    private final StatelessStage<Envelope, Delivery> scoreAndScanStage;
    private final @Nullable SslContext tlsContext;

    public MailApplication(Settings settings, NodeSettings nodeSettings) throws IOException {
        this.nodeSettings = nodeSettings;
        receiver = ReceiverConfiguration.readSettings(settings, nodeSettings);
        imapSettings =
                settings.require("imap.listen", value -> ImapSettings.createDefault(Settings.resolveAddress(value)));
        directoryConfiguration = new DirectoryConfiguration(settings, nodeSettings.dataDirectory());
        SpamModel model = settings.find("score.model_file", value -> SpamModel.loadFile(settings.resolvePath(value)))
                .orElseGet(SpamModel::loadDefault);
        scoreStage = new ScoreStage(
                model, SignatureSet.loadFiles(settings.getList("score.signature_files", settings::resolvePath)));
        scoreAndScanStage = ScannerConfiguration.addScanners(settings, scoreStage);
        tlsContext = settings.find(
                        "tls.certificate_file",
                        value -> SslContextBuilder.forServer(
                                        settings.resolvePath(value).toFile(),
                                        settings.require("tls.key_file", settings::resolvePath)
                                                .toFile())
                                .sslProvider(SslProvider.OPENSSL)
                                .build())
                .orElse(null);
    }

    @Override
    public Graph<Envelope> createGraph() {
        IndexStage indexStage =
                new IndexStage(nodeSettings.dataDirectory().resolve("index"), nodeSettings.memoryBudgetBytes() / 10);
        return MailGraph.createGraph(scoreAndScanStage, new MailboxStage(), indexStage);
    }

    @Override
    public void startFrontEnds(Services<Envelope> services) throws IOException {
        UserDirectory directory = directoryConfiguration.startDirectory(services.metrics());
        receiver.startServer(services, directory, () -> tlsContext);
        new ImapServer(
                        imapSettings,
                        services.eventLoopGroup(),
                        services.runtime(),
                        directory,
                        () -> tlsContext,
                        services.metrics())
                .start();
    }
}
