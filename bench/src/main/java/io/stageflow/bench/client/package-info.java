/** SMTP and IMAP clients that share no code with the servers. */
package io.stageflow.bench.client;
