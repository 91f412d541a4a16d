/** The {@code stageflow} commands. Results go to standard output, progress and errors to standard error. */
package io.stageflow.server.cli;
