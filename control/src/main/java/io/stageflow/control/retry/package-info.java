/** When a request is repeated or hedged, and how many such requests a node may send. */
package io.stageflow.control.retry;
