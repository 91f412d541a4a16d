/** Measures peers and selects among them. */
package io.stageflow.control.peer;
