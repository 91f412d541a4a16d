package io.stageflow.server.node;

import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.jar.JarFile;

/**
 * Loads an {@link Application} from a jar. The manifest attribute {@code Stageflow-Application} names its class, which
 * has a public constructor that takes {@link Settings} and {@link NodeSettings}.
 */
public record ApplicationLoader(Application.Factory defaultFactory) implements Application.Factory {
    public static final String JAR_KEY = "application.jar";
    private static final String CLASS_ATTRIBUTE = "Stageflow-Application";

    /** */
    @Override
    public Application<?> createApplication(Settings settings, NodeSettings nodeSettings) throws IOException {
        Optional<Application<?>> application = settings.find(JAR_KEY, value -> {
            try {
                return (Application<?>)
                        findConstructor(settings.resolvePath(value)).newInstance(settings, nodeSettings);
            } catch (InvocationTargetException failure) {
                throw failure.getCause() instanceof Exception cause ? cause : failure;
            }
        });
        return application.isPresent() ? application.get() : defaultFactory.createApplication(settings, nodeSettings);
    }

    private static Constructor<?> findConstructor(Path jarPath) throws IOException, ReflectiveOperationException {
        try (JarFile jar = new JarFile(jarPath.toFile())) {
            String className = Optional.ofNullable(jar.getManifest())
                    .map(manifest -> manifest.getMainAttributes().getValue(CLASS_ATTRIBUTE))
                    .orElseThrow(
                            () -> new IllegalArgumentException("the manifest lacks the attribute " + CLASS_ATTRIBUTE));
            ClassLoader loader =
                    new URLClassLoader(new URL[] {jarPath.toUri().toURL()}, Application.class.getClassLoader());
            return loader.loadClass(className)
                    .asSubclass(Application.class)
                    .getConstructor(Settings.class, NodeSettings.class);
        }
    }
}
