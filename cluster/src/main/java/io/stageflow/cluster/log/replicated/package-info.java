/** Assembles the message log of one node. */
package io.stageflow.cluster.log.replicated;
