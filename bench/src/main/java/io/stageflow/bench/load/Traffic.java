package io.stageflow.bench.load;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.mix.Recipients;
import java.util.List;

/**
 * What a {@link LoadGenerator} sends, to whom, and through which nodes.
 *
 * @param rateShare this process's share of each rate; the generators on other machines offer the rest
 */
public record Traffic(
        MessageMix mix,
        Recipients recipients,
        List<ClusterFile.Node> entryNodes,
        SenderHistory senderHistory,
        double rateShare) {
    public Traffic withMix(MessageMix newMix) {
        return new Traffic(newMix, recipients, entryNodes, senderHistory, rateShare);
    }

    public Traffic withEntryNodes(List<ClusterFile.Node> newEntryNodes) {
        return new Traffic(mix, recipients, newEntryNodes, senderHistory, rateShare);
    }

    public Traffic withRecipients(Recipients newRecipients) {
        return new Traffic(mix, newRecipients, entryNodes, senderHistory, rateShare);
    }
}
