package io.stageflow.server.config;

import io.stageflow.cluster.transport.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A configuration file of {@code key = value} lines. Every error names the file, the key and the value. */
public final class Settings {
    /** Converts a value; the message of an exception says what is wrong with it. */
    public interface ValueParser<T> {
        T parseValue(String value) throws Exception;
    }

    private final Path file;
    private final Map<String, String> values = new TreeMap<>();
    /** Each loads the files of one key and returns the action that activates them. */
    private final Map<String, Supplier<Runnable>> reloaders = new TreeMap<>();

    private final Set<String> usedKeys = new HashSet<>();

    private Settings(Path file) {
        this.file = file.toAbsolutePath();
    }

    public static Settings readFile(Path file) {
        Settings settings = new Settings(file);
        try {
            String text = Files.readString(file);
            if (text.indexOf(0) >= 0) {
                throw new IOException("it has NUL characters, as UTF-16 does");
            }
            SettingsSyntax.parseText(text, settings::addValue);
        } catch (IOException exception) {
            throw new UserError("cannot read " + file + " as a UTF-8 configuration file: " + exception, exception);
        }
        return settings;
    }

    /** Returns other values, whose errors name the same file. */
    Settings copyWithValues(Map<String, String> newValues) {
        Settings copy = new Settings(file);
        copy.values.putAll(newValues);
        return copy;
    }

    private void addValue(String key, String text) {
        String value;
        try {
            value = SettingsSyntax.decodeValue(text, isSecret(key));
        } catch (IllegalArgumentException failure) {
            throw new UserError(describeProblem(key, text, String.valueOf(failure.getMessage())), failure);
        }
        String earlierValue = values.put(key, value);
        if (earlierValue != null && !earlierValue.equals(value)) {
            throw createError(key, "the key is set twice, to different values");
        }
        if (!isSecret(key) && value.matches("(.*\\s)?#.*")) {
            throw createError(key, "a comment must be on its own line");
        }
        if (!isSecret(key) && value.matches("([\"']).*\\1")) {
            throw createError(key, "write the value without quotes");
        }
    }

    static boolean isSecret(String key) {
        return key.endsWith("password") || key.endsWith("token") || key.contains("secret");
    }

    /** Returns the parsed value, or empty if the key is absent or has no value. */
    public <T> Optional<T> find(String key, ValueParser<T> parser) {
        usedKeys.add(key);
        String value = values.getOrDefault(key, "");
        try {
            return value.isEmpty() ? Optional.empty() : Optional.of(parser.parseValue(value));
        } catch (UserError error) {
            throw error;
        } catch (Exception exception) {
            throw new UserError(describeProblem(key, UserError.describeFailure(exception)), exception);
        }
    }

    /** Like {@link #find}, for a key that names files: {@link #reloadFiles} calls {@code parser} again. */
    public <T> Optional<Supplier<T>> findReloadable(String key, ValueParser<T> parser) {
        return find(key, parser).map(initialValue -> {
            AtomicReference<T> current = new AtomicReference<>(initialValue);
            reloaders.put(key, () -> {
                T newValue = require(key, parser);
                return () -> current.set(newValue);
            });
            return () -> Objects.requireNonNull(current.get());
        });
    }

    /** Loads the files of all reloadable keys and returns those keys. If one fails, none changes. */
    public synchronized List<String> reloadFiles() {
        reloaders.values().stream().map(Supplier::get).toList().forEach(Runnable::run);
        return List.copyOf(reloaders.keySet());
    }

    public <T> T require(String key, ValueParser<T> parser) {
        return find(key, parser).orElseThrow(() -> new UserError(file + ": the key " + key + " is required"));
    }

    public String requireString(String key) {
        return require(key, value -> value);
    }

    /** Returns the elements of a comma-separated value. */
    public <T> List<T> getList(String key, ValueParser<T> elementParser) {
        return find(key, value -> {
                    List<T> elements = new ArrayList<>();
                    for (String element : value.split(",", -1)) {
                        if (!element.isBlank()) {
                            elements.add(elementParser.parseValue(element.strip()));
                        }
                    }
                    return elements;
                })
                .orElse(List.of());
    }

    public List<String> listKeys(String prefix) {
        return values.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
    }

    /** Resolves a path against the directory of the configuration file. */
    public Path resolvePath(String value) {
        return file.resolveSibling(value).normalize();
    }

    public static ValueParser<Integer> createIntegerParser(int min, int max) {
        return value -> {
            if (!value.matches("-?[0-9]{1,18}") || Long.parseLong(value) < min || Long.parseLong(value) > max) {
                throw new IllegalArgumentException("expected an integer from %d to %d".formatted(min, max));
            }
            return Integer.parseInt(value);
        };
    }

    /** Parses a positive number of seconds, minutes, hours or days, such as {@code 30d}. */
    public static Duration parseDuration(String value) {
        if (!value.matches("(?i)[1-9][0-9]{0,4}[smhd]")) {
            throw new IllegalArgumentException("expected a number from 1 to 99999 followed by s, m, h or d");
        }
        return Duration.parse((value.matches(".*[dD]") ? "P" : "PT") + value);
    }

    public static boolean parseBoolean(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "yes" -> true;
            case "false", "no" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        };
    }

    public static <E extends Enum<E>> ValueParser<E> createEnumParser(Class<E> type) {
        return value -> Stream.of(type.getEnumConstants())
                .filter(constant -> constant.name().equalsIgnoreCase(value))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected one of "
                        + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT)));
    }

    /** Parses the {@code host:port} of a server. Its client resolves the host for each connection. */
    public static InetSocketAddress parseAddress(String value) {
        return NettyTransport.parseAddress(value);
    }

    public static InetSocketAddress resolveAddress(String value) throws IOException {
        InetSocketAddress address = parseAddress(value);
        return new InetSocketAddress(InetAddress.getAllByName(address.getHostString())[0], address.getPort());
    }

    /** Resolves an address and checks that it is free, so that the error for a busy port names its key. */
    public static InetSocketAddress resolveListenAddress(String value) throws IOException {
        InetSocketAddress address = resolveAddress(value);
        new ServerSocket(address.getPort(), 1, address.getAddress()).close();
        return address;
    }

    /** Rejects the keys that nothing has read, which are usually misspelled. */
    public void rejectUnusedKeys() {
        for (String key : values.keySet()) {
            if (!usedKeys.contains(key)) {
                throw createError(key, "unknown key, or one that the other settings do not use");
            }
        }
    }

    public UserError createError(String key, String problem) {
        return new UserError(describeProblem(key, problem));
    }

    private String describeProblem(String key, String problem) {
        return describeProblem(key, values.getOrDefault(key, ""), problem);
    }

    private String describeProblem(String key, String value, String problem) {
        return "%s: %s = %s: %s".formatted(file, key, isSecret(key) ? "(hidden)" : value, problem);
    }
}
