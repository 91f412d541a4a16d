/** Decides how much work a node admits, and whose. */
package io.stageflow.control.admission;
