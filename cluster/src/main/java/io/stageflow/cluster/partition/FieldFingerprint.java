package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.KeyedStage;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the immutable values in the final instance fields of a keyed stage that declares no parameters. Settings
 * usually reach a stage that way. Objects that can change while the node runs do not count.
 */
final class FieldFingerprint {
    private static final int MAX_DESCRIPTION_LENGTH = 64;

    private final Class<?> stageClass;
    private final IdentityHashMap<@Nullable Object, String> digestsByValue = new IdentityHashMap<>();

    private FieldFingerprint(Class<?> stageClass) {
        this.stageClass = stageClass;
    }

    /** Returns 0 if {@code stage} declares its parameters or has no such values. */
    static int computeFingerprint(KeyedStage<?> stage) {
        CRC32C checksum = new CRC32C();
        if (stage.describeParameters().isEmpty()) {
            checksum.update(
                    new FieldFingerprint(stage.getClass()).describeFields(stage).getBytes(UTF_8));
        }
        return (int) checksum.getValue();
    }

    /** Omits the classes of other jars, so that an upgrade of Stageflow keeps the fingerprint. */
    private String describeFields(Object object) {
        return joinDescriptions(Stream.<Class<?>>iterate(object.getClass(), Objects::nonNull, Class::getSuperclass)
                .filter(type -> type.getProtectionDomain().equals(stageClass.getProtectionDomain()))
                .flatMap(type -> Stream.of(type.getDeclaredFields()).sorted(Comparator.comparing(Field::getName)))
                .filter(field -> Modifier.isFinal(field.getModifiers()) && !Modifier.isStatic(field.getModifiers()))
                .map(field -> describeValue(readField(field, object))));
    }

    /** Returns a short text, so that time and memory are proportional to the number of distinct objects. */
    private String describeValue(@Nullable Object value) {
        String description = digestsByValue.get(value);
        if (description == null) {
            description = formatValue(value);
            if (description.length() > MAX_DESCRIPTION_LENGTH) {
                description = "#" + UUID.nameUUIDFromBytes(description.getBytes(UTF_8));
                digestsByValue.put(value, description);
            }
        }
        return description;
    }

    private String formatValue(@Nullable Object value) {
        return switch (value) {
            case Boolean _,
                    Character _,
                    Byte _,
                    Short _,
                    Integer _,
                    Long _,
                    Float _,
                    Double _,
                    String _,
                    BigDecimal _,
                    BigInteger _,
                    Temporal _,
                    TemporalAmount _,
                    ZoneId _ -> "=" + value;
            case Enum<?> constant -> "=" + constant.name();
            case Record record -> describeFields(record);
            case Optional<?> optional -> describeValue(optional.stream().toList());
            case List<?> list
            when isImmutable(list) -> "[" + joinDescriptions(list.stream().map(this::describeValue));
            case Set<?> set
            when isImmutable(set) ->
                "{" + joinDescriptions(set.stream().map(this::describeValue).sorted());
            case Map<?, ?> map
            when isImmutable(map) ->
                "{"
                        + joinDescriptions(map.entrySet().stream()
                                .map(entry -> describeValue(List.of(entry.getKey(), entry.getValue())))
                                .sorted());
            case null, default -> "";
        };
    }

    private static String joinDescriptions(Stream<String> descriptions) {
        return descriptions
                .filter(text -> !text.isEmpty())
                .map(text -> text.length() + ":" + text)
                .collect(Collectors.joining());
    }

    private static boolean isImmutable(Object collection) {
        return collection.getClass().getNestHost().equals(List.of().getClass().getNestHost());
    }

    private static @Nullable Object readField(Field field, Object object) {
        try {
            field.setAccessible(true);
            return field.get(object);
        } catch (IllegalAccessException failure) {
            throw new IllegalStateException("cannot read field=" + field, failure);
        }
    }
}
