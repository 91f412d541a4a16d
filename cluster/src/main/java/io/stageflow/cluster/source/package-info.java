/** Receives the bodies of admitted requests and appends them to the message log. */
package io.stageflow.cluster.source;
