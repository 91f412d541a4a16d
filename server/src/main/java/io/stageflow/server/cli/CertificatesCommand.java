package io.stageflow.server.cli;

import io.stageflow.server.node.NodeSettings;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certificates",
        description = "Create or renew the credentials of hosts, for mutual TLS and the admin API.")
final class CertificatesCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "The directory of the cluster's authority; created on first use.")
    private Path authorityDirectory = Path.of("");

    @Parameters(
            arity = "1..*",
            paramLabel = "HOST",
            description = "A host name or IP address, as in the nodes.ID settings.")
    private List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        for (String host : hosts) {
            System.out.println("Wrote " + NodeCredentials.issueCredentials(authorityDirectory, host));
        }
        System.out.printf(
                "Copy each directory to its host and set %s to it. Nodes do not need ca.key.%n",
                NodeSettings.CREDENTIALS_KEY);
        return 0;
    }
}
