/** Reads bodies from their copies, by graduated declustering. */
package io.stageflow.cluster.log.read;
