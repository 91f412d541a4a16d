package io.stageflow.core.util;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.Native;
import java.lang.reflect.Method;

/**
 * Works around a defect of Netty 4.2.21: it removes a channel without event flags from epoll, and never adds it again.
 * After a half-close, the first write that finds the socket buffer full would therefore close the channel.
 */
public final class HalfClosure {
    private HalfClosure() {}

    /**
     * Sets a flag that Netty never clears. Call it for {@code ChannelInputShutdownEvent}. The flag is {@code EPOLLET},
     * so a reset is reported once, and not in every iteration of the event loop.
     */
    public static void keepRegistered(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            try {
                Method setFlag = Class.forName("io.netty.channel.epoll.AbstractEpollChannel")
                        .getDeclaredMethod("setFlag", int.class);
                setFlag.setAccessible(true);
                setFlag.invoke(channel, Native.EPOLLET);
            } catch (ReflectiveOperationException failure) {
                throw new IllegalStateException("cannot set EPOLLET for channel=" + channel, failure);
            }
        }
    }
}
