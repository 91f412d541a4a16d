package io.stageflow.cluster.partition;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.ChangeWatch;
import io.stageflow.cluster.keyed.proto.WatchIds;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * This node's long polls for changes of keys, which {@link HeldWatches} answer. Owned by the event loop.
 *
 * <p>One request renews all lasting polls that another node holds, so a poll costs almost nothing while its key does
 * not change. The answer also reveals a lost poll or response, a restart and a change of leader.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture equals only itself.
public final class KeyWatchers {
    /** With the timeout, it is the duration of an ordinary poll, which bounds the delay of a change after a fault. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(15);

    private static final Duration RENEWAL_TIMEOUT = HeldWatches.POLL_DURATION.minus(RENEWAL_INTERVAL);
    private static final Duration MAX_LASTING_POLL_DURATION = Duration.ofMinutes(30);
    private static final int MAX_RENEWAL_ID_COUNT = 4096;

    /** Callers with an equal subject share a poll. */
    private record Subject(ChangeWatch watch, boolean isLasting) {}

    private final class Poll {
        final Subject subject;
        final Set<CompletableFuture<Void>> callers = new LinkedHashSet<>();

        Poll(Subject subject) {
            this.subject = subject;
        }

        /** Has no effect after the first call. */
        void wakeCallers() {
            if (pollsBySubject.remove(subject, this)) {
                callers.forEach(caller -> caller.complete(null));
            }
        }
    }

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final RaftGroups groups;
    private final Map<Subject, Poll> pollsBySubject = new HashMap<>();

    /** By holder and watch id. A holder has an entry while its next renewal is scheduled. */
    private final Map<Integer, Map<Long, Poll>> lastingPollsByNodeId = new HashMap<>();

    public KeyWatchers(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            KeyedStateMachine stateMachine) {
        this.environment = environment;
        this.rpc = rpc;
        this.groups = groups;
        var _ = new HeldWatches(environment, rpc, membership, groups, stateMachine);
    }

    /** Completes {@code caller} after a change, unless it was cancelled before. */
    void awaitChange(int partitionId, ChangeWatch watch, boolean isLasting, CompletableFuture<Void> caller) {
        Poll poll = pollsBySubject.computeIfAbsent(
                new Subject(watch, isLasting),
                subject -> startPoll(groups.selectReachableMember(partitionId), subject));
        poll.callers.add(caller);
        caller.whenComplete((_, cancellation) -> {
            if (cancellation != null) {
                environment.getEventLoop().execute(() -> poll.callers.remove(caller));
            }
        });
    }

    private Poll startPoll(int holderId, Subject subject) {
        Poll poll = new Poll(subject);
        if (!subject.isLasting()) {
            sendWatch(holderId, subject.watch(), HeldWatches.POLL_DURATION, poll::wakeCallers);
            return poll;
        }
        long watchId = environment.getRandom().nextLong();
        Map<Long, Poll> polls = lastingPollsByNodeId.computeIfAbsent(holderId, _ -> {
            Map<Long, Poll> newPolls = new LinkedHashMap<>();
            scheduleRenewal(holderId, newPolls);
            return newPolls;
        });
        polls.put(watchId, poll);
        sendWatch(holderId, subject.watch().toBuilder().setWatchId(watchId).build(), MAX_LASTING_POLL_DURATION, () -> {
            polls.remove(watchId);
            poll.wakeCallers();
        });
        return poll;
    }

    private void sendWatch(int holderId, ChangeWatch watch, Duration maxDuration, Runnable onEnd) {
        Futures.handleResult(
                environment,
                rpc.call(holderId, HeldWatches.WATCH, Packet.of(watch), maxDuration.plus(HeldWatches.RETRY_DELAY)),
                _ -> onEnd.run(),
                _ -> environment.getEventLoop().schedule(HeldWatches.RETRY_DELAY.toNanos(), onEnd));
    }

    private void scheduleRenewal(int holderId, Map<Long, Poll> polls) {
        environment.getEventLoop().schedule(RENEWAL_INTERVAL.toNanos(), () -> {
            endPolls(
                    polls,
                    polls.entrySet().stream()
                            .filter(entry -> entry.getValue().callers.isEmpty())
                            .map(Map.Entry::getKey)
                            .toList());
            if (polls.isEmpty()) {
                lastingPollsByNodeId.remove(holderId);
            } else {
                polls.keySet().stream()
                        .gather(Gatherers.windowFixed(MAX_RENEWAL_ID_COUNT))
                        .forEach(watchIds -> renewPolls(holderId, polls, watchIds));
                scheduleRenewal(holderId, polls);
            }
        });
    }

    private void renewPolls(int holderId, Map<Long, Poll> polls, List<Long> watchIds) {
        Futures.handleResult(
                environment,
                rpc.call(
                        holderId,
                        HeldWatches.RENEW,
                        Packet.of(WatchIds.newBuilder().addAllWatchIds(watchIds).build()),
                        RENEWAL_TIMEOUT),
                response -> endPolls(polls, response.message().getWatchIdsList()),
                _ -> endPolls(polls, watchIds));
    }

    /** The holder ends its side for lack of renewals. */
    private static void endPolls(Map<Long, Poll> polls, List<Long> watchIds) {
        for (long watchId : watchIds) {
            Poll poll = polls.remove(watchId);
            if (poll != null) {
                poll.wakeCallers();
            }
        }
    }
}
