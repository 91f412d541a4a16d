/** The one definition of a node's load. */
package io.stageflow.control.load;
