package io.stageflow.server.node;

import java.util.Arrays;

/** Tells a shutdown hook why it runs. */
final class ShutdownCause {
    private ShutdownCause() {}

    /**
     * Whether the JVM's signal handler runs the hooks. A signal that follows a call of {@link System#exit} only waits
     * for that shutdown. The call itself may be on a virtual thread, which {@link Thread#getAllStackTraces} omits.
     */
    static boolean isSignal() {
        return Thread.getAllStackTraces().values().stream()
                .anyMatch(frames -> containsCall(frames, "java.lang.Terminator", "handle")
                        && containsCall(frames, "java.lang.Shutdown", "runHooks"));
    }

    private static boolean containsCall(StackTraceElement[] frames, String classNamePrefix, String methodName) {
        return Arrays.stream(frames)
                .anyMatch(frame -> frame.getClassName().startsWith(classNamePrefix)
                        && frame.getMethodName().equals(methodName));
    }
}
