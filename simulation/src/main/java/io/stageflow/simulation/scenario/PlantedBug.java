package io.stageflow.simulation.scenario;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A {@code sed} script that breaks one production class. Its first lines are {@code # source: PATH}, {@code # faults:
 * KIND,...} and {@code # seed: N}; the simulation finds the bug with those faults and that seed. Paths are relative to
 * {@code repository}.
 */
record PlantedBug(Path repository, String name) {
    private static final String SCRIPT_DIRECTORY = "simulation/planted-bugs";

    static List<PlantedBug> listBugs(Path repository) throws IOException {
        try (Stream<Path> scripts = Files.list(repository.resolve(SCRIPT_DIRECTORY))) {
            return scripts.sorted()
                    .map(script -> new PlantedBug(
                            repository, String.valueOf(script.getFileName()).replace(".sed", "")))
                    .toList();
        }
    }

    long readSeed() throws IOException {
        return Long.parseLong(readHeader("seed"));
    }

    List<String> readFaultNames() throws IOException {
        return List.of(readHeader("faults").split(",", -1));
    }

    void writeSeed(long seed) throws IOException {
        Files.writeString(getScript(), Files.readString(getScript()).replaceFirst("# seed: .*", "# seed: " + seed));
    }

    /** Compiles the broken class, and returns a {@link SeedRunner.FailureFinder} from a class loader that uses it. */
    @SuppressWarnings("unchecked") // The type argument is erased, and the same in both class loaders.
    LongFunction<Optional<Throwable>> loadFailureFinder(List<String> faultNames, Consumer<String> trace)
            throws IOException, InterruptedException, ReflectiveOperationException {
        String classPath = System.getProperty("java.class.path");
        List<URL> urls = new ArrayList<>(List.of(compileClass(classPath).toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return (LongFunction<Optional<Throwable>>) new URLClassLoader(urls.toArray(URL[]::new), new LibraryLoader())
                .loadClass(SeedRunner.FailureFinder.class.getName())
                .getConstructor(List.class, Consumer.class)
                .newInstance(faultNames, trace);
    }

    /** Returns the directory with the class file. */
    private Path compileClass(String classPath) throws IOException, InterruptedException {
        Path sourceFile = repository.resolve(readHeader("source"));
        Path outputDirectory = Files.createDirectories(
                repository.resolve("simulation/target/planted-bugs").resolve(name));
        Path changedFile = outputDirectory.resolve(String.valueOf(sourceFile.getFileName()));
        Process sed = new ProcessBuilder("sed", "-E", "-f", getScript().toString(), sourceFile.toString())
                .redirectOutput(changedFile.toFile())
                .start();
        if (sed.waitFor() != 0 || Files.mismatch(sourceFile, changedFile) < 0) {
            throw new IOException("script=" + getScript() + " does not match sourceFile=" + sourceFile);
        }
        if (ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-cp",
                                classPath,
                                "-d",
                                outputDirectory.toString(),
                                changedFile.toString())
                != 0) {
            throw new IOException("cannot compile changedFile=" + changedFile);
        }
        return outputDirectory;
    }

    private String readHeader(String key) throws IOException {
        String prefix = "# " + key + ": ";
        return Files.readAllLines(getScript()).stream()
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow(() -> new IOException("script=" + getScript() + " lacks key=" + key))
                .substring(prefix.length());
    }

    private Path getScript() {
        return repository.resolve(SCRIPT_DIRECTORY).resolve(name + ".sed");
    }

    /** Shares the libraries, whose compiled code then serves all planted bugs, but none of the project's classes. */
    private static final class LibraryLoader extends ClassLoader {
        @Override
        protected Class<?> loadClass(String className, boolean resolves) throws ClassNotFoundException {
            // ZstdCompressor finds native symbols only in the libraries of its own class loader.
            if (className.startsWith("io.stageflow.") || className.startsWith("com.github.luben.zstd.")) {
                throw new ClassNotFoundException(className);
            }
            return super.loadClass(className, resolves);
        }
    }
}
