/** Open-loop load: arrivals follow a schedule that no answer of a server changes. */
package io.stageflow.bench.load;
