/** Delivers the unfinished records of a writer that is silent, restarted or removed. */
package io.stageflow.cluster.takeover;
