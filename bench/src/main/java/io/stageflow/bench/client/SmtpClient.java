package io.stageflow.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.handler.codec.ByteToMessageDecoder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.EOFException;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sending mail server's side of one SMTP connection, with PIPELINING. Owned by one event loop. Each operation ends
 * with one call, of its callback or of the failure handler.
 */
public final class SmtpClient {
    /** The server answered MAIL or DATA with 421, which ends the connection. */
    public static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1;
    }

    private static final String HELLO = "EHLO sender.bench.example\r\n";
    private static final byte[] END_OF_DATA = ".\r\n".getBytes(UTF_8);

    private final InetSocketAddress target;
    private final EpollSocketChannel channel;
    private final Consumer<Throwable> failureHandler;
    private @Nullable IntConsumer replyHandler;
    private long deadlineNanos;
    private long bodyEndNanos;
    private boolean isClosed;

    public SmtpClient(EventLoop loop, InetSocketAddress target, Consumer<Throwable> failureHandler) {
        this.target = target;
        this.failureHandler = failureHandler;
        channel = new EpollSocketChannel(
                target.getAddress() instanceof Inet4Address ? SocketProtocolFamily.INET : SocketProtocolFamily.INET6);
        // checkTimeout replaces a timer per connection.
        channel.config().setConnectTimeoutMillis(0);
        channel.pipeline().addLast("replies", new ReplyDecoder());
        var _ = loop.register(channel);
    }

    /** Passes false to {@code callback} if the server refuses the connection with a reply. */
    public void connect(@Nullable InetAddress source, boolean usesTls, Consumer<Boolean> callback) {
        Runnable refused = () -> callback.accept(false);
        Runnable ready = () -> callback.accept(true);
        Runnable greeted = !usesTls
                ? ready
                : () -> sendCommand("STARTTLS\r\n", requireCode(220, refused, () -> {
                    ClientTls.startTls(channel);
                    sendCommand(HELLO, requireCode(250, refused, ready));
                }));
        replyHandler = requireCode(220, refused, () -> sendCommand(HELLO, requireCode(250, refused, greeted)));
        deadlineNanos = System.nanoTime() + LineSocket.CONNECT_TIMEOUT.toNanos();
        if (source != null) {
            channel.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
        }
        var _ = channel.connect(target, source == null ? null : new InetSocketAddress(source, 0))
                .addListener(result -> {
                    if (result.isSuccess()) {
                        extendDeadline();
                    } else {
                        fail(result.cause());
                    }
                });
    }

    /**
     * Sends MAIL, RCPT and DATA, and passes on the accepted mailboxes. If there is any, {@link #sendBody} must follow.
     */
    public void sendEnvelope(int sizeBytes, int[] mailboxes, String domain, Consumer<int[]> callback) {
        StringBuilder commands = new StringBuilder(160)
                .append("MAIL FROM:<sender@bench.example> BODY=8BITMIME SIZE=")
                .append(sizeBytes)
                .append("\r\n");
        for (int mailbox : mailboxes) {
            commands.append("RCPT TO:<user")
                    .append(mailbox)
                    .append('@')
                    .append(domain)
                    .append(">\r\n");
        }
        IntArrayList accepted = new IntArrayList(mailboxes.length);
        sendCommand(commands.append("DATA\r\n"), senderCode -> {
            if (senderCode == 421) {
                fail(new RefusedException());
                return;
            }
            readRecipientReplies(mailboxes, 0, accepted, dataCode -> {
                if (dataCode == 354) {
                    callback.accept(accepted.toIntArray());
                } else if (dataCode == 421) {
                    fail(new RefusedException());
                } else if (senderCode == 250) {
                    sendCommand("RSET\r\n", _ -> callback.accept(new int[0]));
                } else {
                    callback.accept(new int[0]);
                }
            });
        });
    }

    /** Sends {@code header}, the dot-stuffed {@code content} and the end-of-data line, and passes on the reply code. */
    public void sendBody(byte[] header, byte[] content, IntConsumer callback) {
        ByteBuf body = channel.alloc()
                .directBuffer(header.length + content.length + END_OF_DATA.length)
                .writeBytes(header)
                .writeBytes(content)
                .writeBytes(END_OF_DATA);
        expectReply(callback);
        var _ = channel.writeAndFlush(body).addListener(_ -> {
            bodyEndNanos = System.nanoTime();
            extendDeadline();
        });
    }

    /** Returns the time at which the kernel took the last byte of the last body. */
    public long getBodyEndNanos() {
        return bodyEndNanos;
    }

    public void quit(Runnable callback) {
        sendCommand("QUIT\r\n", _ -> callback.run());
    }

    /** Fails the operation in progress if its reply is overdue. */
    public void checkTimeout(long nowNanos) {
        if (replyHandler != null && nowNanos > deadlineNanos) {
            fail(new SocketTimeoutException("No reply from target=" + target));
        }
    }

    public void close() {
        isClosed = true;
        replyHandler = null;
        var _ = channel.close();
    }

    private void readRecipientReplies(int[] mailboxes, int index, IntArrayList accepted, IntConsumer dataHandler) {
        expectReply(
                index == mailboxes.length
                        ? dataHandler
                        : code -> {
                            if (code == 250) {
                                accepted.add(mailboxes[index]);
                            }
                            readRecipientReplies(mailboxes, index + 1, accepted, dataHandler);
                        });
    }

    private static IntConsumer requireCode(int expectedCode, Runnable mismatchAction, Runnable matchAction) {
        return code -> (code == expectedCode ? matchAction : mismatchAction).run();
    }

    private void sendCommand(CharSequence command, IntConsumer handler) {
        expectReply(handler);
        var _ = channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), command));
    }

    private void expectReply(IntConsumer handler) {
        replyHandler = handler;
        extendDeadline();
    }

    private void extendDeadline() {
        deadlineNanos = System.nanoTime() + LineSocket.DEFAULT_TIMEOUT.toNanos();
    }

    private void fail(Throwable cause) {
        if (!isClosed) {
            close();
            failureHandler.accept(cause);
        }
    }

    /** Passes the code of each reply's last line to the reply handler. */
    private final class ReplyDecoder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
            for (int length = input.bytesBefore((byte) '\n');
                    length >= 0 && !isClosed;
                    length = input.bytesBefore((byte) '\n')) {
                ByteBuf line = input.readSlice(length + 1);
                if (line.getByte(3) != '-') {
                    int code = Integer.parseInt(line.toString(0, 3, StandardCharsets.US_ASCII));
                    IntConsumer handler = replyHandler;
                    if (handler == null) {
                        throw new IOException("Unsolicited reply with code=" + code);
                    }
                    replyHandler = null;
                    handler.accept(code);
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            if (!isClosed) {
                fail(new EOFException("The server closed the connection"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }
    }
}
