/** The messages, senders and recipients of the benchmark traffic. Each is a function of the seed. */
package io.stageflow.bench.mix;
