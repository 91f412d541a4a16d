/**
 * The public API: an application builds a {@link io.stageflow.core.graph.Graph} of stages, and its front ends use a
 * {@link io.stageflow.core.graph.GraphRuntime}.
 */
package io.stageflow.core.graph;
