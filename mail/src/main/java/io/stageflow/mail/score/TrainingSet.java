package io.stageflow.mail.score;

import de.bwaldvogel.liblinear.Feature;
import de.bwaldvogel.liblinear.FeatureNode;
import de.bwaldvogel.liblinear.Linear;
import de.bwaldvogel.liblinear.Parameter;
import de.bwaldvogel.liblinear.Problem;
import de.bwaldvogel.liblinear.SolverType;
import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.MimeExtractor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The features of labelled messages, from which a model is trained or on which it is evaluated. */
public final class TrainingSet {
    // Selected by cross-validation: journal/spam-classifier.md.
    private static final double ERROR_COST = 8;
    private static final double THRESHOLD_MARGIN = 0.175;

    /** The verdicts of a model on labelled messages. */
    public record Evaluation(int spamCount, int detectedSpamCount, int hamCount, int falsePositiveCount) {}

    private record Sample(boolean isSpam, int[] featureIndexes) {}

    private final FeatureExtractor extractor = new FeatureExtractor();
    private final List<Sample> samples = new ArrayList<>();

    public void addMessage(byte[] message, boolean isSpam) throws IOException {
        FeatureSet features = extractor.startMessage();
        MimeExtractor.extractMessage(Body.wrap(message), extractor);
        samples.add(new Sample(isSpam, features.copySortedIndexes()));
    }

    public int countMessages(boolean isSpam) {
        return (int) streamSamples(isSpam).count();
    }

    /** Trains a linear support vector machine. The same messages in the same order give the same model. */
    public SpamModel trainModel() {
        if (countMessages(true) == 0 || countMessages(false) == 0) {
            throw new IllegalArgumentException("training needs both classes, but spam_count=%d and ham_count=%d"
                    .formatted(countMessages(true), countMessages(false)));
        }
        double[] featureScales = computeFeatureScales();
        Problem problem = new Problem();
        problem.l = samples.size();
        problem.n = FeatureSet.INDEX_COUNT;
        problem.bias = -1;
        problem.x =
                samples.stream().map(sample -> createRow(sample, featureScales)).toArray(Feature[][]::new);
        problem.y =
                samples.stream().mapToDouble(sample -> sample.isSpam() ? 1 : -1).toArray();
        Linear.disableDebugOutput();
        var model = Linear.train(problem, new Parameter(SolverType.L2R_L2LOSS_SVC, ERROR_COST, 0.0001));
        double[] weights = model.getFeatureWeights();
        double pointsPerMargin = model.getLabels()[0] * SpamModel.SPAM_THRESHOLD / THRESHOLD_MARGIN;
        Arrays.setAll(weights, index -> weights[index] * featureScales[index] * pointsPerMargin);
        return quantizeWeights(weights);
    }

    public Evaluation evaluateModel(SpamModel model) {
        return new Evaluation(
                countMessages(true),
                countSpamVerdicts(model, true),
                countMessages(false),
                countSpamVerdicts(model, false));
    }

    private int countSpamVerdicts(SpamModel model, boolean isSpam) {
        return (int) streamSamples(isSpam)
                .filter(sample -> {
                    FeatureSet features = extractor.startMessage();
                    Arrays.stream(sample.featureIndexes()).forEach(features::addIndex);
                    return model.computeScore(features) >= SpamModel.SPAM_THRESHOLD;
                })
                .count();
    }

    /** Scales each feature by its naive Bayes log ratio, so that words common to both classes are regularized most. */
    private double[] computeFeatureScales() {
        double[] spamFrequencies = computeFrequencies(true);
        double[] hamFrequencies = computeFrequencies(false);
        return IntStream.range(0, FeatureSet.INDEX_COUNT)
                .mapToDouble(index -> Math.sqrt(Math.abs(Math.log(spamFrequencies[index] / hamFrequencies[index]))))
                .toArray();
    }

    private double[] computeFrequencies(boolean isSpam) {
        double[] frequencies = new double[FeatureSet.INDEX_COUNT];
        Arrays.fill(frequencies, 2.0 / samples.size());
        double increment = 1.0 / countMessages(isSpam);
        streamSamples(isSpam)
                .flatMapToInt(sample -> Arrays.stream(sample.featureIndexes()))
                .forEach(index -> frequencies[index] += increment);
        return frequencies;
    }

    private Stream<Sample> streamSamples(boolean isSpam) {
        return samples.stream().filter(sample -> sample.isSpam() == isSpam);
    }

    private static Feature[] createRow(Sample sample, double[] featureScales) {
        double value = SpamModel.computeFeatureValue(sample.featureIndexes().length);
        return Arrays.stream(sample.featureIndexes())
                .mapToObj(index -> new FeatureNode(index + 1, value * featureScales[index]))
                .toArray(Feature[]::new);
    }

    private static SpamModel quantizeWeights(double[] weights) {
        double weightScale = Arrays.stream(weights).map(Math::abs).max().orElseThrow() / Byte.MAX_VALUE;
        byte[] quantized = new byte[weights.length];
        for (int index = 0; index < weights.length; index++) {
            quantized[index] = (byte) Math.round(weights[index] / weightScale);
        }
        return new SpamModel(quantized, weightScale);
    }
}
