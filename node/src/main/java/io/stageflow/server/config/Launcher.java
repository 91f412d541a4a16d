package io.stageflow.server.config;

/** The script {@code bin/stageflow}, through which this process starts others. */
public final class Launcher {
    public static final String JAVA_OPTIONS_VARIABLE = "STAGEFLOW_JAVA_OPTIONS";
    public static final String PATH_PROPERTY = "stageflow.launcher";

    private Launcher() {}

    /** Symbolic links are not resolved, so the path follows one that is switched to another release. */
    public static String getPath() {
        String path = System.getProperty(PATH_PROPERTY);
        if (path == null) {
            throw new UserError("the process was not started by bin/stageflow, which sets " + PATH_PROPERTY);
        }
        return path;
    }
}
