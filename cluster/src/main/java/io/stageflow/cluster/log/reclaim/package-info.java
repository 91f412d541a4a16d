/** Releases records and reclaims their disk space. */
package io.stageflow.cluster.log.reclaim;
