/**
 * The HTTP admin API, its client, and the operations that one node runs on others. Nothing here is on the data path.
 */
package io.stageflow.server.admin;
