package io.stageflow.mail.application;

import io.netty.util.NetUtil;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.filter.FilterStage;
import io.stageflow.mail.forward.OutboundSender;
import io.stageflow.mail.forward.Smarthost;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.Application;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The filter stage, and the {@code smtp.smarthost*} settings. */
record FilterConfiguration(FilterStage stage, @Nullable Smarthost smarthost) {
    static FilterConfiguration readSettings(Settings settings, String hostname, char hierarchyDelimiter) {
        Smarthost smarthost = settings.find("smtp.smarthost", Settings::parseAddress)
                .map(address -> readSmarthost(settings, address, hostname))
                .orElse(null);
        return new FilterConfiguration(new FilterStage(hostname, hierarchyDelimiter, smarthost != null), smarthost);
    }

    private static Smarthost readSmarthost(Settings settings, InetSocketAddress address, String hostname) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.getHostString());
        boolean isLoopback = literal != null
                ? literal.isLoopbackAddress()
                : address.getHostString().equalsIgnoreCase("localhost");
        String userName = settings.find("smtp.smarthost_user", value -> value).orElse("");
        return new Smarthost(
                address,
                settings.find("smtp.smarthost_tls", Settings.createEnumParser(Smarthost.Tls.class))
                        .orElse(isLoopback ? Smarthost.Tls.NONE : Smarthost.Tls.STARTTLS),
                settings.find("smtp.smarthost_ca_file", path -> Smarthost.createTlsSockets(settings.resolvePath(path)))
                        .orElseGet(() -> (SSLSocketFactory) SSLSocketFactory.getDefault()),
                userName,
                userName.isEmpty() ? "" : settings.requireString("smtp.smarthost_password"),
                hostname);
    }

    boolean canSend() {
        return smarthost != null;
    }

    void startServices(Application.Services<Envelope> services) {
        LongAdder errorCount = new LongAdder();
        services.runtime().<Delivery, Delivery>addOutputListener(MailGraph.FILTER_STAGE, (_, output) -> {
            if (output.getFiltering().getResult().getHasError()) {
                errorCount.increment();
            }
        });
        services.metrics()
                .registerCounter(
                        "filter_script_errors",
                        "Runs of a script that failed and kept the message",
                        errorCount::doubleValue);
        if (smarthost != null) {
            new OutboundSender(
                            smarthost,
                            services.keys(),
                            services.runtime().getKeyedClient(),
                            services.runtime().getBodyReader(),
                            InstantSource.system(),
                            services.metrics())
                    .start();
        }
    }
}
