/** One node's segment files, their index and the state of its streams. */
package io.stageflow.cluster.log.store;
