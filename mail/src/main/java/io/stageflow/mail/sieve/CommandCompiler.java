package io.stageflow.mail.sieve;

import io.stageflow.mail.mime.AddressLists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Compiles control commands and actions. */
record CommandCompiler(Extensions extensions) {
    private static final Duration DEFAULT_VACATION_PERIOD = Duration.ofDays(7);
    private static final Duration MAX_VACATION_PERIOD = Duration.ofDays(365);

    private record Branch(Predicate<Execution> test, Consumer<Execution> block) {}

    Consumer<Execution> compileScript(List<SyntaxNode> commands) {
        List<SyntaxNode> requirements = commands.stream()
                .takeWhile(command -> command.name().equals("require") && command.block() == null)
                .toList();
        for (SyntaxNode command : requirements) {
            ArgumentReader reader = new ArgumentReader(command, extensions);
            reader.readStrings("the extensions").forEach(name -> extensions.addName(command, name.source()));
            reader.expectEnd();
        }
        return compileBlock(commands.subList(requirements.size(), commands.size()));
    }

    private Consumer<Execution> compileBlock(List<SyntaxNode> commands) {
        List<Consumer<Execution>> steps = new ArrayList<>();
        List<Branch> openBranches = null;
        for (SyntaxNode command : commands) {
            if (command.name().equals("if")) {
                List<Branch> branches = new ArrayList<>();
                steps.add(execution -> runFirstBranch(branches, execution));
                openBranches = branches;
            } else if (!command.name().equals("elsif") && !command.name().equals("else")) {
                steps.add(compileAction(command));
                openBranches = null;
                continue;
            }
            if (openBranches == null) {
                throw command.createError("does not follow an if or an elsif");
            }
            openBranches.add(compileBranch(command));
            openBranches = command.name().equals("else") ? null : openBranches;
        }
        return execution -> {
            for (int index = 0; index < steps.size() && !execution.isStopped; index++) {
                steps.get(index).accept(execution);
            }
        };
    }

    private static void runFirstBranch(List<Branch> branches, Execution execution) {
        for (Branch branch : branches) {
            if (branch.test().test(execution)) {
                branch.block().accept(execution);
                return;
            }
        }
    }

    private Branch compileBranch(SyntaxNode command) {
        ArgumentReader reader = new ArgumentReader(command, extensions);
        Predicate<Execution> test = _ -> true;
        if (command.name().equals("else")) {
            reader.expectEnd();
        } else {
            test = new TestCompiler(extensions)
                    .compileTest(reader.readTests(/* isList= */ false).getFirst());
        }
        if (command.block() == null) {
            throw command.createError("expected a block in braces");
        }
        return new Branch(test, compileBlock(command.block()));
    }

    private Consumer<Execution> compileAction(SyntaxNode command) {
        ArgumentReader reader = new ArgumentReader(command, extensions);
        Consumer<Execution> action = switch (command.name()) {
            case "stop" -> execution -> execution.isStopped = true;
            case "discard" -> execution -> execution.keepsImplicitly = false;
            case "keep", "fileinto" -> compileStore(reader);
            case "redirect" -> compileRedirect(reader);
            case "vacation" -> compileVacation(reader);
            case "setflag", "addflag", "removeflag" -> compileFlagChange(reader);
            case "set" -> compileAssignment(reader);
            case "require" -> throw command.createError("must precede all other commands");
            default -> throw command.createError("the command is unknown or not supported");
        };
        reader.expectEnd();
        if (command.block() != null) {
            throw command.createError("expected a semicolon instead of a block");
        }
        return action;
    }

    private static Consumer<Execution> compileStore(ArgumentReader reader) {
        boolean isKeep = reader.node.name().equals("keep");
        if (!isKeep) {
            reader.checkRequired("fileinto");
        }
        List<Template> flags = new ArrayList<>();
        reader.readTags(tag -> {
            if (tag.equals("flags")) {
                reader.checkRequired("imap4flags");
                return flags.addAll(reader.readStrings("the flags"));
            }
            if (isKeep || !(tag.equals("copy") || tag.equals("create"))) {
                return false;
            }
            reader.checkRequired(tag.equals("copy") ? "copy" : "mailbox");
            return true;
        });
        Template folderName = isKeep ? null : reader.readString("the folder");
        boolean isCopy = reader.hasTag("copy");
        boolean createsFolder = reader.hasTag("create");
        return execution -> {
            execution.addStore(
                    folderName == null ? null : folderName.expandText(execution),
                    flags.isEmpty() ? null : flags,
                    createsFolder);
            execution.keepsImplicitly &= isCopy;
        };
    }

    private Consumer<Execution> compileRedirect(ArgumentReader reader) {
        SyntaxNode command = reader.node;
        extensions.checkCanSend(command, "redirect");
        reader.readTags("copy"::equals);
        boolean isCopy = reader.hasTag("copy");
        if (isCopy) {
            reader.checkRequired("copy");
        }
        Template address = reader.readString("the address");
        if (!address.hasVariables()) {
            parseAddress(command, address.source());
        }
        return execution -> {
            execution.addRedirect(parseAddress(command, address.expandText(execution)));
            execution.keepsImplicitly &= isCopy;
        };
    }

    private static String parseAddress(SyntaxNode command, String text) {
        return AddressLists.parseOnlyAddress(text)
                .orElseThrow(() -> command.createError("\"" + text + "\" is not an address of the form name@domain"));
    }

    private static Consumer<Execution> compileVacation(ArgumentReader reader) {
        reader.checkRequired("vacation");
        Map<String, Template> texts = new HashMap<>();
        List<Template> addresses = new ArrayList<>();
        List<Duration> periods = new ArrayList<>(List.of(DEFAULT_VACATION_PERIOD));
        reader.readTags(tag -> switch (tag) {
            case "days", "seconds" -> periods.add(readPeriod(reader, tag));
            case "subject", "from", "handle" -> texts.put(tag, reader.readString(":" + tag)) == null;
            case "addresses" -> addresses.addAll(reader.readStrings(":addresses"));
            default -> tag.equals("mime");
        });
        Template empty = new Template("", /* hasVariables= */ false);
        Template subject = texts.getOrDefault("subject", empty);
        Template from = texts.getOrDefault("from", empty);
        if (!from.hasVariables() && !from.source().isEmpty()) {
            parseAddress(reader.node, from.source());
        }
        Template reason = reader.readString("the text of the reply");
        boolean isMime = reader.hasTag("mime");
        // RFC 5230 4.2: the values of variables do not make a reply another one.
        Template handle = texts.getOrDefault(
                "handle",
                new Template(
                        String.join("\0", subject.source(), from.source(), String.valueOf(isMime), reason.source()),
                        /* hasVariables= */ false));
        return execution -> execution.setVacation(new Actions.Vacation(
                periods.getLast(),
                subject.expandText(execution),
                from.expandText(execution),
                execution.expandTexts(addresses),
                isMime,
                handle.expandText(execution),
                isMime ? reason.expandEntity(execution) : reason.expandText(execution)));
    }

    private static Duration readPeriod(ArgumentReader reader, String tag) {
        reader.claimGroup("period");
        long value = reader.readNumber(":" + tag);
        if (tag.equals("days")) {
            return Duration.ofDays(Math.clamp(value, 1, MAX_VACATION_PERIOD.toDays()));
        }
        reader.checkRequired("vacation-seconds");
        return Duration.ofSeconds(Math.min(value, MAX_VACATION_PERIOD.toSeconds()));
    }

    private static Consumer<Execution> compileFlagChange(ArgumentReader reader) {
        reader.checkRequired("imap4flags");
        String variable = reader.getRemainingCount() > 1
                ? reader.parseVariableName(reader.readString("the variable"))
                : Execution.FLAGS_VARIABLE;
        List<Template> flagLists = reader.readStrings("the flags");
        String name = reader.node.name();
        return execution -> {
            Map<String, String> given = execution.parseFlags(execution.expandTexts(flagLists));
            Map<String, String> flags = name.equals("setflag")
                    ? new LinkedHashMap<>()
                    : execution.parseFlags(List.of(execution.getVariable(variable)));
            if (name.equals("removeflag")) {
                flags.keySet().removeAll(given.keySet());
            } else {
                given.forEach(flags::putIfAbsent);
            }
            execution.setVariable(variable, String.join(" ", flags.values()));
        };
    }

    private static Consumer<Execution> compileAssignment(ArgumentReader reader) {
        reader.checkRequired("variables");
        List<UnaryOperator<String>> modifiers = Modifiers.readModifiers(reader);
        String variable = reader.parseVariableName(reader.readString("the variable"));
        Template template = reader.readString("the value");
        return execution -> {
            String value = template.expandText(execution);
            for (UnaryOperator<String> modifier : modifiers) {
                execution.countSteps(value.length());
                value = modifier.apply(value);
            }
            execution.setVariable(variable, value);
        };
    }
}
