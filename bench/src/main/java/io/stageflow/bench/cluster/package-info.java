/** Starts, observes and kills node processes from outside. */
package io.stageflow.bench.cluster;
