/** The interfaces to everything nondeterministic, and the production disk and key-value store. */
package io.stageflow.cluster.io;
