package io.stageflow.server.cli;

import io.stageflow.mail.score.MessageFiles;
import io.stageflow.mail.score.SpamModel;
import io.stageflow.mail.score.TrainingSet;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "train", description = "Train a spam model from directories of messages or mbox files.")
final class TrainCommand implements Callable<Integer> {
    private static final int HOLDOUT_INTERVAL = 3;
    private static final int PROGRESS_INTERVAL = 10_000;

    @Option(names = "--spam", required = true, arity = "1..*", paramLabel = "PATH", description = "Spam.")
    private List<Path> spamPaths = new ArrayList<>();

    @Option(names = "--ham", required = true, arity = "1..*", paramLabel = "PATH", description = "Legitimate mail.")
    private List<Path> hamPaths = new ArrayList<>();

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "The model file to write (default: ${DEFAULT-VALUE}).")
    private Path outputFile = Path.of("spam.model");

    @Option(
            names = "--holdout",
            description = "Exclude every third message from training and report the accuracy on those.")
    private boolean hasHoldout;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean isJson;

    private final TrainingSet trainingSet = new TrainingSet();
    private final TrainingSet holdoutSet = new TrainingSet();

    record Report(String modelFile, int spamCount, int hamCount, TrainingSet.Evaluation holdout) {}

    @Override
    public Integer call() throws IOException {
        readMessages(spamPaths, true);
        readMessages(hamPaths, false);
        SpamModel model = trainingSet.trainModel();
        model.writeFile(outputFile);
        printReport(new Report(
                outputFile.toString(),
                trainingSet.countMessages(true),
                trainingSet.countMessages(false),
                holdoutSet.evaluateModel(model)));
        return 0;
    }

    private void readMessages(List<Path> paths, boolean isSpam) throws IOException {
        String option = isSpam ? "--spam" : "--ham";
        AtomicInteger messageCount = new AtomicInteger();
        for (Path path : paths) {
            if (!Files.exists(path)) {
                throw new UserError("%s %s does not exist".formatted(option, path));
            }
            int previousCount = messageCount.get();
            int skippedCount = MessageFiles.readMessages(path, message -> {
                int number = messageCount.incrementAndGet();
                (hasHoldout && number % HOLDOUT_INTERVAL == 0 ? holdoutSet : trainingSet).addMessage(message, isSpam);
                if (number % PROGRESS_INTERVAL == 0) {
                    System.err.printf("%s: %d messages so far%n", option, number);
                }
            });
            System.err.printf(
                    "%s %s: %d messages, %d other files skipped%n",
                    option, path, messageCount.get() - previousCount, skippedCount);
        }
        if (messageCount.get() == 0) {
            throw new UserError("%s %s contains no message".formatted(option, paths));
        }
    }

    private void printReport(Report report) {
        if (isJson) {
            System.out.println(Json.MAPPER.writeValueAsString(report));
            return;
        }
        System.out.printf(
                "Wrote %s from %d spam and %d ham messages.%n",
                report.modelFile(), report.spamCount(), report.hamCount());
        if (hasHoldout) {
            TrainingSet.Evaluation holdout = report.holdout();
            System.out.printf(
                    "Holdout: %d of %d spam messages detected, %d false positives in %d ham messages.%n",
                    holdout.detectedSpamCount(), holdout.spamCount(), holdout.falsePositiveCount(), holdout.hamCount());
        }
    }
}
