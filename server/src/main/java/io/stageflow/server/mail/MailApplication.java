package io.stageflow.server.mail;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stageflow.core.graph.Graph;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.SyntheticDirectory;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.imap.ImapServer;
import io.stageflow.mail.imap.ImapSettings;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import io.stageflow.mail.search.IndexStage;
import io.stageflow.mail.smtp.SmtpServer;
import io.stageflow.mail.smtp.SmtpSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.NodeSettings;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The mail graph with its SMTP and IMAP front ends, configured from a node's settings. */
public final class MailApplication implements Application<Envelope> {
    private final NodeSettings nodeSettings;
    private final SmtpSettings smtpSettings;
    private final ImapSettings imapSettings;
    private final UserDirectory directory;
    private final ScoreStage scoreStage;
    private final @Nullable SslContext tlsContext;

    public MailApplication(Settings settings, NodeSettings nodeSettings) throws IOException {
        this.nodeSettings = nodeSettings;
        String hostname = settings.requireString("hostname");
        smtpSettings = settings.require(
                "smtp.listen", value -> SmtpSettings.createDefault(Settings.resolveAddress(value), hostname));
        imapSettings =
                settings.require("imap.listen", value -> ImapSettings.createDefault(Settings.resolveAddress(value)));
        settings.requireString("directory.type");
        directory = new SyntheticDirectory(
                settings.requireString("directory.domain"),
                settings.require("directory.mailbox_count", Settings.createIntegerParser(1, Integer.MAX_VALUE)),
                settings.requireString("directory.password"));
        SpamModel model = settings.find("score.model_file", value -> SpamModel.loadFile(settings.resolvePath(value)))
                .orElseGet(SpamModel::loadDefault);
        scoreStage = new ScoreStage(
                model, SignatureSet.loadFiles(settings.getList("score.signature_files", settings::resolvePath)));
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
        return MailGraph.createGraph(scoreStage, new MailboxStage(), indexStage);
    }

    @Override
    public void startFrontEnds(Services<Envelope> services) throws IOException {
        new SmtpServer(
                        smtpSettings,
                        services.eventLoopGroup(),
                        services.runtime(),
                        directory,
                        () -> tlsContext,
                        services.metrics())
                .start();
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
