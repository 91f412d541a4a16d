package io.stageflow.cluster.delivery;

import java.util.List;

/** An acknowledged request that not all its keys have applied, and what it waits for. */
public record UndeliveredRequest(String id, List<String> keys, double ageSeconds, String reason) {}
