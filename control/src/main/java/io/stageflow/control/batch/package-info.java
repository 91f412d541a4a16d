/** Batch size, concurrency and linger. Each is a pure function of the measurements that it is given. */
package io.stageflow.control.batch;
