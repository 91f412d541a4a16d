package io.stageflow.server.cli;

import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.registry.AccountRegistry;
import java.util.Collection;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The mail of a folder, a mailbox or a domain, as clients and quotas count it. */
record MailUsage(String name, long messageCount, long sizeBytes) {
    static Stream<MailUsage> streamFolders(MailboxImage mailbox) {
        return mailbox.getFoldersList().stream()
                .map(FolderImage::getSummary)
                .map(folder -> new MailUsage(folder.getName(), folder.getMessageCount(), folder.getSizeBytes()));
    }

    static MailUsage sumFolders(String name, MailboxImage mailbox) {
        return streamFolders(mailbox).reduce(new MailUsage(name, 0, 0), MailUsage::addUsage);
    }

    static Collection<MailUsage> sumDomains(Stream<MailboxImage> mailboxes) {
        return mailboxes
                .map(mailbox -> sumFolders(
                        AccountRegistry.getFirstAddress(mailbox.getMailbox()).replaceFirst(".*@", ""), mailbox))
                .collect(Collectors.toMap(MailUsage::name, usage -> usage, MailUsage::addUsage, TreeMap::new))
                .values();
    }

    private MailUsage addUsage(MailUsage other) {
        return new MailUsage(name, messageCount + other.messageCount, sizeBytes + other.sizeBytes);
    }

    void printLine(AdminOptions admin) {
        admin.printResult(
                this, () -> System.out.printf("%10d messages %15d bytes  %s%n", messageCount, sizeBytes, name));
    }
}
