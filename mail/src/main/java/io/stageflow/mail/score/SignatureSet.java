package io.stageflow.mail.score;

import io.stageflow.mail.mime.ByteSearch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The signatures that a node searches for. Immutable. */
public final class SignatureSet {
    private final int signatureCount;
    private final int maxLengthBytes;
    private final SignatureMatcher matcher;

    /** ASCII text can contain only ASCII signatures. Fewer signatures have a smaller filter and a longer stride. */
    private final SignatureMatcher asciiMatcher;

    SignatureSet(List<Signature> signatures) {
        signatureCount = signatures.size();
        maxLengthBytes = signatures.stream()
                .mapToInt(signature -> signature.pattern().length)
                .max()
                .orElseThrow();
        matcher = new SignatureMatcher(signatures);
        List<Signature> asciiSignatures = signatures.stream()
                .filter(signature -> ByteSearch.isAscii(signature.pattern(), 0, signature.pattern().length))
                .toList();
        // A second index of most signatures would cost memory and gain little.
        asciiMatcher = 2 * asciiSignatures.size() > signatureCount ? matcher : new SignatureMatcher(asciiSignatures);
    }

    /**
     * Returns GTUBE, EICAR and the signatures of the ClamAV {@code .ndb} files in {@code files}, except those that its
     * {@code .ign2} files name.
     */
    public static SignatureSet loadFiles(List<Path> files) throws IOException {
        List<Signature> signatures = new ArrayList<>();
        Set<String> ignoredNames = new HashSet<>();
        for (Path file : files) {
            if (file.toString().endsWith(".ign2")) {
                ignoredNames.addAll(Signature.parseIgnoredNames(file));
            } else {
                signatures.addAll(Signature.parseFile(file));
            }
        }
        signatures.removeIf(signature -> ignoredNames.contains(signature.name()));
        signatures.addAll(Signature.TEST_SIGNATURES);
        return new SignatureSet(signatures);
    }

    int getSignatureCount() {
        return signatureCount;
    }

    int getMaxLengthBytes() {
        return maxLengthBytes;
    }

    /** Returns a signature that lies wholly in {@code bytes[start, end)}, or null. */
    @Nullable
    Signature findSignature(byte[] bytes, int start, int end) {
        return (ByteSearch.isAscii(bytes, start, end) ? asciiMatcher : matcher).findSignature(bytes, start, end);
    }
}
