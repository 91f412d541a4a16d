/** The scenarios. Each ends by checking the whole history. */
package io.stageflow.bench.scenario;
