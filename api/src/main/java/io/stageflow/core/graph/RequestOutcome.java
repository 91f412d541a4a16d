package io.stageflow.core.graph;

import org.jspecify.annotations.Nullable;

/**
 * What has become of a request of {@link Upload#commitTracked}.
 *
 * @param requestId the request's id, or that of the first one with its idempotency key
 * @param result null if no stage has set one so far
 * @param isConflict whether the request was dropped, because the first one has another content hash
 */
public record RequestOutcome(String requestId, byte @Nullable [] result, boolean isConflict) {}
