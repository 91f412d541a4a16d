package io.stageflow.mail.sieve;

import io.stageflow.mail.mime.DecodedMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compiles the tests. */
record TestCompiler(Extensions extensions) {
    private static final int STEPS_PER_VALUE = 32;
    private static final List<String> ENVELOPE_PARTS = List.of("from", "to");

    Predicate<Execution> compileTest(SyntaxNode test) {
        ArgumentReader reader = new ArgumentReader(test, extensions);
        if (List.of("not", "allof", "anyof").contains(test.name())) {
            List<Predicate<Execution>> operands = reader.readTests(!test.name().equals("not")).stream()
                    .map(this::compileTest)
                    .toList();
            return switch (test.name()) {
                case "allof" -> execution -> operands.stream().allMatch(operand -> operand.test(execution));
                case "anyof" -> execution -> operands.stream().anyMatch(operand -> operand.test(execution));
                default -> operands.getFirst().negate();
            };
        }
        Predicate<Execution> compiled = switch (test.name()) {
            case "true" -> _ -> true;
            case "false" -> _ -> false;
            case "exists" -> compileExists(reader);
            case "size" -> compileSize(reader);
            case "header" -> compileHeader(reader);
            case "address", "envelope" -> compileAddress(reader);
            case "body" -> compileBody(reader);
            case "string" -> compileString(reader);
            case "hasflag" -> compileHasFlag(reader);
            case "mailboxexists" -> compileMailboxExists(reader);
            case "date", "currentdate" -> DateTests.compileTest(reader);
            default -> throw test.createError("the test is unknown or not supported");
        };
        reader.expectEnd();
        return compiled;
    }

    private static Predicate<Execution> compileExists(ArgumentReader reader) {
        List<Template> names = reader.readStrings("the header names");
        return execution -> execution.expandTexts(names).stream()
                .noneMatch(name -> execution.input.message().listValues(name).isEmpty());
    }

    private static Predicate<Execution> compileSize(ArgumentReader reader) {
        reader.readTags(List.of("over", "under")::contains);
        boolean isOver = reader.hasTag("over");
        if (isOver == reader.hasTag("under")) {
            throw reader.node.createError("expected either :over or :under");
        }
        long limitBytes = reader.readNumber("the size");
        return execution -> Long.compare(execution.input.message().getSizeBytes(), limitBytes) == (isOver ? 1 : -1);
    }

    private static KeyMatcher readMatcher(ArgumentReader reader) {
        KeyMatcher matcher = new KeyMatcher();
        reader.readTags(tag -> matcher.readTag(reader, tag));
        return matcher;
    }

    private static Predicate<Execution> compileHeader(ArgumentReader reader) {
        KeyMatcher matcher = readMatcher(reader);
        List<Template> names = reader.readStrings("the header names");
        return matcher.compileTest(reader, execution -> collectValues(execution, names, DecodedMessage::listValues));
    }

    private static List<String> collectValues(
            Execution execution, List<Template> names, BiFunction<DecodedMessage, String, List<String>> valueReader) {
        List<String> values = new ArrayList<>();
        for (String name : execution.expandTexts(names)) {
            List<String> named = valueReader.apply(execution.input.message(), name);
            execution.countSteps((long) STEPS_PER_VALUE * named.size());
            values.addAll(named);
        }
        return values;
    }

    private static Predicate<Execution> compileAddress(ArgumentReader reader) {
        boolean isEnvelope = reader.node.name().equals("envelope");
        if (isEnvelope) {
            reader.checkRequired("envelope");
        }
        KeyMatcher matcher = new KeyMatcher();
        List<String> partNames = new ArrayList<>(List.of("all"));
        reader.readTags(tag -> {
            if (tag.equals("user") || tag.equals("detail")) {
                reader.checkRequired("subaddress");
            } else if (!List.of("all", "localpart", "domain").contains(tag)) {
                return matcher.readTag(reader, tag);
            }
            reader.claimGroup("address part");
            return partNames.add(tag);
        });
        String partName = partNames.getLast();
        List<Template> names = reader.readStrings(isEnvelope ? "the envelope parts" : "the header names");
        for (Template name : names) {
            if (isEnvelope
                    && !name.hasVariables()
                    && !ENVELOPE_PARTS.contains(name.source().toLowerCase(Locale.ROOT))) {
                throw reader.node.createError("expected the envelope part \"from\" or \"to\"");
            }
        }
        return matcher.compileTest(
                reader,
                execution -> (isEnvelope
                                ? streamEnvelope(execution, names)
                                : collectValues(execution, names, DecodedMessage::listAddresses).stream())
                        .filter(address -> !address.isEmpty() || !matcher.countsValues())
                        .flatMap(address -> {
                            execution.countSteps(address.length());
                            return extractPart(address, partName);
                        })
                        .toList());
    }

    private static Stream<String> streamEnvelope(Execution execution, List<Template> names) {
        return execution.expandTexts(names).stream().map(name -> switch (name.toLowerCase(Locale.ROOT)) {
            case "from" -> execution.input.reversePath();
            case "to" -> execution.input.recipient();
            default -> throw new SieveException("the envelope has no part \"" + name + "\"");
        });
    }

    /** The null reverse path is empty in every part (RFC 5228 5.4). An address without a plus sign has no detail. */
    private static Stream<String> extractPart(String address, String partName) {
        int atIndex = address.lastIndexOf('@');
        if (partName.equals("all") || address.isEmpty()) {
            return Stream.of(address);
        }
        if (atIndex < 0) {
            return Stream.empty();
        }
        int plusIndex = address.indexOf('+', 0, atIndex);
        return switch (partName) {
            case "domain" -> Stream.of(address.substring(atIndex + 1));
            case "user" -> Stream.of(address.substring(0, plusIndex < 0 ? atIndex : plusIndex));
            case "detail" -> plusIndex < 0 ? Stream.empty() : Stream.of(address.substring(plusIndex + 1, atIndex));
            default -> Stream.of(address.substring(0, atIndex));
        };
    }

    private static Predicate<Execution> compileBody(ArgumentReader reader) {
        reader.checkRequired("body");
        KeyMatcher matcher = new KeyMatcher();
        List<Template> mediaTypes = new ArrayList<>();
        reader.readTags(tag -> {
            if (!List.of("raw", "content", "text").contains(tag)) {
                return matcher.readTag(reader, tag);
            }
            reader.claimGroup("transform");
            return !tag.equals("content") || mediaTypes.addAll(reader.readStrings("the content types"));
        });
        boolean isRaw = reader.hasTag("raw");
        return matcher.compileTest(reader, execution -> {
            DecodedMessage message = execution.input.message();
            if (isRaw) {
                return message.readRawBody().stream().toList();
            }
            List<DecodedMessage.Part> parts = mediaTypes.isEmpty() ? message.readTexts() : message.readContents();
            execution.countSteps(STEPS_PER_VALUE * (mediaTypes.size() + 1L) * parts.size());
            List<String> types = execution.expandTexts(mediaTypes);
            return parts.stream()
                    .filter(part -> types.isEmpty() || types.stream().anyMatch(type -> hasMediaType(part, type)))
                    .map(DecodedMessage.Part::content)
                    .toList();
        });
    }

    private static boolean hasMediaType(DecodedMessage.Part part, String type) {
        return type.isEmpty()
                || part.mediaType().equalsIgnoreCase(type)
                || part.mediaType().regionMatches(true, 0, type + "/", 0, type.length() + 1);
    }

    private static Predicate<Execution> compileString(ArgumentReader reader) {
        reader.checkRequired("variables");
        KeyMatcher matcher = readMatcher(reader);
        List<Template> sources = reader.readStrings("the source");
        return matcher.compileTest(
                reader,
                execution -> execution.expandTexts(sources).stream()
                        .filter(source -> !source.isEmpty() || !matcher.countsValues())
                        .toList());
    }

    private static Predicate<Execution> compileHasFlag(ArgumentReader reader) {
        reader.checkRequired("imap4flags");
        KeyMatcher matcher = readMatcher(reader);
        List<String> variables = reader.getRemainingCount() > 1
                ? reader.readStrings("the variables").stream()
                        .map(reader::parseVariableName)
                        .toList()
                : List.of(Execution.FLAGS_VARIABLE);
        List<Template> keys = matcher.readKeys(reader);
        return execution -> matcher.matchValues(
                variables.stream()
                        .flatMap(name -> execution.parseFlags(List.of(execution.getVariable(name))).values().stream())
                        .toList(),
                List.copyOf(execution.parseFlags(execution.expandTexts(keys)).values()),
                /* setsVariables= */ true,
                execution);
    }

    private static Predicate<Execution> compileMailboxExists(ArgumentReader reader) {
        reader.checkRequired("mailbox");
        List<Template> names = reader.readStrings("the folders");
        return execution -> execution.expandTexts(names).stream().allMatch(execution.input.hasFolder());
    }
}
