package io.stageflow.mail.directory;

import io.stageflow.mail.registry.UnknownAccountException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.LoggerFactory;

/** The users that this node has found waiting for the operator, for status, the metric and the log. Thread-safe. */
final class WaitingUsers {
    private static final int MAX_COUNT = 100_000;
    private static final int MAX_LISTED_COUNT = 1000;
    private static final int CHECKS_PER_ROUND = 100;

    private final NavigableMap<String, String> candidatesByAddress = new ConcurrentSkipListMap<>();
    private String lastCheckedAddress = "";

    void addUser(String address, UnknownAccountException cause) {
        if (candidatesByAddress.size() < MAX_COUNT
                && candidatesByAddress.put(address, cause.getCandidateMailbox()) == null) {
            LoggerFactory.getLogger(WaitingUsers.class).warn("A user gets temporary errors: {}", cause.getMessage());
        }
    }

    void removeUser(String address) {
        candidatesByAddress.remove(address);
    }

    int getCount() {
        return candidatesByAddress.size();
    }

    List<UserFileStatus.WaitingUser> listFirstUsers() {
        return candidatesByAddress.entrySet().stream()
                .limit(MAX_LISTED_COUNT)
                .map(entry -> new UserFileStatus.WaitingUser(entry.getKey(), entry.getValue()))
                .toList();
    }

    List<String> listAddresses() {
        return List.copyOf(candidatesByAddress.keySet());
    }

    /** Returns the next addresses in a cycle, so that a decision on another node is noticed at a bounded cost. */
    synchronized List<String> selectAddressesToCheck() {
        List<String> addresses = candidatesByAddress.tailMap(lastCheckedAddress, false).keySet().stream()
                .limit(CHECKS_PER_ROUND)
                .toList();
        lastCheckedAddress = addresses.size() < CHECKS_PER_ROUND ? "" : addresses.getLast();
        return addresses;
    }
}
