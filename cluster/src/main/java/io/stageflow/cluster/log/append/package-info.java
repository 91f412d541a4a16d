/** Opens streams and appends their records to replica pairs. */
package io.stageflow.cluster.log.append;
