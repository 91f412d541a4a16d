package io.stageflow.server.cli;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.mail.backup.TransferException;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.server.config.BuildName;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/stageflow}. Exit codes: 0 success, 1 failure, 2 wrong usage. */
@Command(
        name = "stageflow",
        description = "A cluster runtime for graphs of stages, and the mail server built on it.",
        mixinStandardHelpOptions = true,
        versionProvider = StageflowCommand.VersionProvider.class,
        scope = CommandLine.ScopeType.INHERIT)
public final class StageflowCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            ArchiveCommand.class,
            BackupCommand.class,
            CertificatesCommand.class,
            ClusterCommand.class,
            DirectoryCommand.class,
            FailedCommand.class,
            SenderCommand.class,
            MachineCommand.class,
            MailboxCommand.class,
            NodeCommand.class,
            EventsCommand.class,
            QueueCommand.class,
            RestoreCommand.class,
            TraceCommand.class,
            TrainCommand.class,
            VerifyBackupCommand.class);

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"stageflow " + BuildName.computeName()};
        }
    }

    private StageflowCommand() {}

    public static void main(String[] arguments) {
        System.exit(executeCommand(arguments));
    }

    private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException failure) {
                throw new CommandLine.TypeConversionException(failure.getMessage());
            }
        };
    }

    static int executeCommand(String... arguments) {
        CommandLine commandLine = new CommandLine(new StageflowCommand());
        selectSubcommands(arguments.length == 0 ? "" : arguments[0]).forEach(commandLine::addSubcommand);
        commandLine.registerConverter(KeyShard.class, createConverter(KeyShard::parseShard));
        commandLine.registerConverter(MessageId.class, createConverter(MessageId::parseText));

        // bin/stageflow passes these two to the bench module.
        commandLine
                .getCommandSpec()
                .usageMessage()
                .footer(
                        "  demo          Run the main job on a temporary cluster and verify it.",
                        "  bench         Run a benchmark scenario.");
        commandLine.setExecutionExceptionHandler((exception, _, _) -> {
            Exception failure = Futures.unwrapFailure(exception) instanceof Exception cause ? cause : exception;
            if (!(failure instanceof UserError
                    || failure instanceof IOException
                    || failure instanceof TransferException
                    || failure instanceof IncompatibleCodeException)) {
                throw exception;
            }
            System.err.println("stageflow: "
                    + (failure instanceof TransferException
                            ? failure.getMessage()
                            : UserError.describeFailure(failure)));
            return 1;
        });
        return commandLine.execute(arguments);
    }

    /** Returns the subcommand with {@code name}, or all if there is none. Loading them all takes about a CPU second. */
    private static List<Class<?>> selectSubcommands(String name) {
        List<Class<?>> matches = SUBCOMMANDS.stream()
                .filter(subcommand ->
                        subcommand.getAnnotation(Command.class).name().equals(name))
                .toList();
        return matches.isEmpty() ? SUBCOMMANDS : matches;
    }
}
