/** Runs a graph in one process, without sockets, disks or threads, for the tests of an application. */
package io.stageflow.core.testing;
