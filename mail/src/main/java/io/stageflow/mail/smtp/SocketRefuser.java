package io.stageflow.mail.smtp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Sends a fixed reply on an accepted socket and closes it: two system calls and no allocation. */
enum SocketRefuser {
    BUSY(Reply.CONNECTION_REFUSED),
    BLOCKED(Reply.SENDER_BLOCKED);

    private static final int MSG_NOSIGNAL = 0x4000;
    /** Delays the reply until the close, so that it shares a segment with the FIN. */
    private static final int MSG_MORE = 0x8000;

    private static final MethodHandle SEND =
            linkFunction("send", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private final Reply reply;
    private final long replyAddress;

    SocketRefuser(Reply reply) {
        this.reply = reply;
        this.replyAddress = Arena.global().allocateFrom(reply.getLine()).address();
    }

    Reply getReply() {
        return reply;
    }

    /** Ignores errors: they mean that the client has disconnected. */
    void refuseSocket(int descriptor) {
        try {
            SEND.invokeExact(descriptor, replyAddress, (long) reply.getLine().length(), MSG_MORE | MSG_NOSIGNAL);
            CLOSE.invokeExact(descriptor);
        } catch (Throwable failure) {
            throw new IllegalStateException("a native call failed for descriptor=" + descriptor, failure);
        }
    }

    @SuppressWarnings("restricted") // Netty's sockets cannot pass flags to send.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
