package io.stageflow.mail.score;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.SpamModelFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * An immutable linear classifier. It has no bias term, so a message with little evidence scores near 0 and is not spam.
 */
public final class SpamModel {
    /** The lowest score of spam. */
    static final double SPAM_THRESHOLD = 5;

    private static final int FORMAT_VERSION = 1;
    private static final int FEATURE_COUNT_PRIOR = 20;

    private final byte[] weights;
    private final double weightScale;

    SpamModel(byte[] weights, double weightScale) {
        this.weights = weights;
        this.weightScale = weightScale;
    }

    /** Returns the model that was trained on the SpamAssassin public corpus and {@code mail/training}. */
    public static SpamModel loadDefault() {
        try (InputStream stream = SpamModel.class.getResourceAsStream("default.model")) {
            return parseModel(Objects.requireNonNull(stream, "resource default.model is missing"));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public static SpamModel loadFile(Path file) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            return parseModel(stream);
        } catch (IOException failure) {
            throw new IOException("cannot load model file %s: %s".formatted(file, failure), failure);
        }
    }

    public void writeFile(Path file) throws IOException {
        try (OutputStream stream = new GZIPOutputStream(Files.newOutputStream(file))) {
            SpamModelFile.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .setWeights(ByteString.copyFrom(weights))
                    .setWeightScale(weightScale)
                    .build()
                    .writeTo(stream);
        }
    }

    double computeScore(FeatureSet features) {
        return features.sumWeights(weights) * weightScale * computeFeatureValue(features.getCount());
    }

    /** Returns the value of each feature of a message. The prior keeps a few words from deciding a short message. */
    static double computeFeatureValue(int featureCount) {
        return 1 / Math.sqrt(featureCount + FEATURE_COUNT_PRIOR);
    }

    private static SpamModel parseModel(InputStream stream) throws IOException {
        try (InputStream decompressed = new GZIPInputStream(stream)) {
            SpamModelFile model = SpamModelFile.parseFrom(decompressed);
            if (model.getFormatVersion() != FORMAT_VERSION || model.getWeights().size() != FeatureSet.INDEX_COUNT) {
                throw new IOException("format_version=%d with %d weights, expected %d with %d; train the model again"
                        .formatted(
                                model.getFormatVersion(),
                                model.getWeights().size(),
                                FORMAT_VERSION,
                                FeatureSet.INDEX_COUNT));
            }
            return new SpamModel(model.getWeights().toByteArray(), model.getWeightScale());
        }
    }
}
