/** Logback extensions that bound the log volume. */
package io.stageflow.server.logging;
