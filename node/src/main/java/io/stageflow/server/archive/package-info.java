/** The archive of a node process: its settings, its object stores and its routes in the admin API. */
package io.stageflow.server.archive;
