/** The distributed queue, which runs stateless stages on whichever node is fastest. */
package io.stageflow.cluster.queue;
