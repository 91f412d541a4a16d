/** Scrubs, copies and recovers stored records. */
package io.stageflow.cluster.log.repair;
