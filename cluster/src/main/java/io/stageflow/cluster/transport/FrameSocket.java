package io.stageflow.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.stageflow.cluster.io.Transport;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the frames of one channel on the channel's thread, which may be the node's event loop. That loop
 * calls its methods, and runs its {@link Listener} in the order of the channel's events.
 */
final class FrameSocket extends ChannelInboundHandlerAdapter {
    private static final int MIN_BUFFER_SIZE_BYTES = 4096;

    /** Reading pauses while more than this waits for the event loop. */
    private static final int MAX_UNDELIVERED_BYTES = 1 << 20;

    private static final int FRAME_OVERHEAD_BYTES = 128;

    /** Receives the events of the channel. */
    interface Listener {
        void onActive();

        /** The socket delivers no further frame until {@link #startReading}. */
        void onFirstFrame(Transport.Frame frame, @Nullable X509Certificate peerCertificate);

        void onFrame(Transport.Frame frame);

        void onFailure(Throwable cause);

        void onClose();
    }

    /** Frames that share one buffer. */
    static final class FrameBatch {
        final int capacityBytes;
        private final List<Transport.Frame> frames = new ArrayList<>();
        private int usedBytes;

        FrameBatch(Transport.Frame firstFrame, int sizeBytes) {
            capacityBytes = Math.max(sizeBytes, MIN_BUFFER_SIZE_BYTES);
            frames.add(firstFrame);
            usedBytes = sizeBytes;
        }

        boolean tryAddFrame(Transport.Frame frame, int sizeBytes) {
            if (sizeBytes > capacityBytes - usedBytes) {
                return false;
            }
            usedBytes += sizeBytes;
            return frames.add(frame);
        }
    }

    private enum InputMode {
        FIRST_FRAME,
        PAUSED,
        READING,
        DISCARDING
    }

    private final NettyEventLoop eventLoop;
    private final Channel channel;
    private final Listener listener;
    private final FrameCodec codec = new FrameCodec();
    private final ArrayDeque<ByteBuf> unreadBuffers = new ArrayDeque<>();
    private final AtomicLong undeliveredBytes = new AtomicLong();
    private InputMode inputMode = InputMode.FIRST_FRAME;

    FrameSocket(NettyEventLoop eventLoop, Channel channel, Listener listener) {
        this.eventLoop = eventLoop;
        this.channel = channel;
        this.listener = listener;
    }

    void startReading() {
        setInputMode(InputMode.READING);
    }

    void discardInput() {
        setInputMode(InputMode.DISCARDING);
    }

    /**
     * Passes each batch's {@code capacityBytes} to {@code onRelease}, on the channel's thread, once it is sent or
     * dropped.
     */
    void writeBatches(List<FrameBatch> batches, IntConsumer onRelease) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> eventLoop.runTask(() -> writeBatches(batches, onRelease)));
            return;
        }
        for (FrameBatch batch : batches) {
            int capacityBytes = batch.capacityBytes;
            ByteBuf buffer = channel.alloc().directBuffer(capacityBytes);
            batch.frames.forEach(frame -> FrameCodec.encodeFrame(frame, buffer));
            channel.write(buffer).addListener(_ -> onRelease.accept(capacityBytes));
        }
        channel.flush();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.closeFuture().addListener(_ -> {
            decodeFrames();
            eventLoop.runOnLoop(listener::onClose);
        });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        eventLoop.runOnLoop(listener::onActive);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        unreadBuffers.add((ByteBuf) message);
        decodeFrames();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportFailure(cause);
    }

    private void reportFailure(Throwable cause) {
        inputMode = InputMode.DISCARDING;
        eventLoop.runOnLoop(() -> listener.onFailure(cause));
    }

    /** Takes effect in a later task, so that it does not re-enter {@link #decodeFrames}. */
    private void setInputMode(InputMode mode) {
        channel.eventLoop()
                .execute(() -> eventLoop.runTask(() -> {
                    inputMode = inputMode == InputMode.DISCARDING ? inputMode : mode;
                    decodeFrames();
                }));
    }

    private void decodeFrames() {
        while (!unreadBuffers.isEmpty() && !isPaused()) {
            ByteBuf source = unreadBuffers.remove();
            try {
                Transport.Frame frame;
                while (isDecoding() && (frame = codec.decodeFrame(source)) != null) {
                    deliverFrame(frame);
                }
                if (isPaused()) {
                    unreadBuffers.addFirst(source.retain());
                }
            } catch (IOException failure) {
                reportFailure(failure);
            } finally {
                source.release();
            }
        }
        if (channel.isOpen()) {
            channel.config().setAutoRead(!isPaused());
        }
    }

    private boolean isPaused() {
        return channel.isOpen() && inputMode == InputMode.PAUSED;
    }

    private boolean isDecoding() {
        return channel.isOpen() && (inputMode == InputMode.READING || inputMode == InputMode.FIRST_FRAME);
    }

    private void deliverFrame(Transport.Frame frame) throws IOException {
        if (inputMode == InputMode.FIRST_FRAME) {
            inputMode = InputMode.PAUSED;
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            X509Certificate certificate = tls == null
                    ? null
                    : (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
            eventLoop.runOnLoop(() -> listener.onFirstFrame(frame, certificate));
            return;
        }
        long sizeBytes = FRAME_OVERHEAD_BYTES + FrameCodec.computeSizeBytes(frame);
        boolean pausesInput = undeliveredBytes.addAndGet(sizeBytes) > MAX_UNDELIVERED_BYTES;
        if (pausesInput) {
            inputMode = InputMode.PAUSED;
        }
        eventLoop.runOnLoop(() -> {
            undeliveredBytes.addAndGet(-sizeBytes);
            if (pausesInput) {
                startReading();
            }
            listener.onFrame(frame);
        });
    }
}
