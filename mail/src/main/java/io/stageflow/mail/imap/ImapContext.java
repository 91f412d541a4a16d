package io.stageflow.mail.imap;

import io.netty.handler.ssl.SslContext;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.search.MailSearch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the sessions of one server share. Thread-safe. */
record ImapContext(
        ImapSettings settings,
        GraphRuntime<Envelope> runtime,
        UserDirectory directory,
        Supplier<@Nullable SslContext> tlsContext,
        MailSearch search,
        LoginThrottle loginThrottle,
        MailEventLog events) {}
