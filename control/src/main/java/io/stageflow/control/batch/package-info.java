/** The batch, concurrency and admission controllers. Each is a pure function of the measurements that it is given. */
package io.stageflow.control.batch;
