/** Records what senders were promised and checks the mailboxes against it. */
package io.stageflow.bench.history;
