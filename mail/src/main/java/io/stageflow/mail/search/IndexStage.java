package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The deferred stage that makes delivered mail searchable. It analyzes each message once, and two members index the
 * resulting terms.
 */
public final class IndexStage implements DeferredStage {
    private static final ThreadLocal<DocumentAnalyzer> ANALYZER = ThreadLocal.withInitial(DocumentAnalyzer::new);

    private final Path directory;
    private final long memoryBytes;

    /**
     * Creates the stage. Its index owns {@code directory}, and buffers up to {@code memoryBytes} of documents between
     * commits.
     */
    public IndexStage(Path directory, long memoryBytes) {
        this.directory = directory;
        this.memoryBytes = memoryBytes;
    }

    @Override
    public byte[] processOutput(KeyedOutput output, Body body) throws IOException {
        return ANALYZER.get()
                .analyzeMessage(
                        IndexOutputs.decodeOutput(output).getHeaderPrefix().toByteArray(), body);
    }

    @Override
    public boolean isBlocking() {
        return false;
    }

    @Override
    public long findRetractedSequence(KeyedOutput output) {
        return IndexOutputs.decodeOutput(output).getExpungedSequence();
    }

    @Override
    public DeferredStore openStore() throws IOException {
        return new IndexStore(directory, memoryBytes);
    }
}
