package io.stageflow.server.admin;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Limits the connections of an HTTP listener. Above the limit, it closes the oldest unauthorized connection of the
 * client address that has the most, so clients without credentials never exclude a new one. Thread-safe.
 */
public final class ConnectionLimit {
    static final int MAX_CONNECTION_COUNT = 1024;

    private final Map<Channel, InetAddress> unauthorizedAddresses = new LinkedHashMap<>();
    private final Set<Channel> authorizedChannels = new HashSet<>();

    /** Closes {@code channel} itself if all other connections are authorized. */
    public void addConnection(Channel channel) {
        Optional<Channel> excessChannel = insertConnection(channel);
        channel.closeFuture().addListener(_ -> removeConnection(channel));
        excessChannel.ifPresent(Channel::close);
    }

    /** Records that {@code channel} has carried an authorized request. */
    public synchronized void authorizeConnection(Channel channel) {
        if (unauthorizedAddresses.remove(channel) != null) {
            authorizedChannels.add(channel);
        }
    }

    private synchronized Optional<Channel> insertConnection(Channel channel) {
        unauthorizedAddresses.put(
                channel,
                channel.remoteAddress() instanceof InetSocketAddress address
                        ? address.getAddress()
                        : InetAddress.getLoopbackAddress());
        if (unauthorizedAddresses.size() + authorizedChannels.size() <= MAX_CONNECTION_COUNT) {
            return Optional.empty();
        }
        Map<InetAddress, Long> countsByAddress = unauthorizedAddresses.values().stream()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        Channel excessChannel = Collections.max(
                        unauthorizedAddresses.entrySet(),
                        Comparator.comparingLong(entry -> countsByAddress.getOrDefault(entry.getValue(), 0L)))
                .getKey();
        removeConnection(excessChannel);
        return Optional.of(excessChannel);
    }

    private synchronized void removeConnection(Channel channel) {
        unauthorizedAddresses.remove(channel);
        authorizedChannels.remove(channel);
    }
}
