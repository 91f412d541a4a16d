/** Runs the nodes of one machine from one configuration file. */
package io.stageflow.server.machine;
