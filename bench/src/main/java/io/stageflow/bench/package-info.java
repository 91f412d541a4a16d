/**
 * The load generator, fault injector and history checker. It reaches a cluster only through SMTP, IMAP, HTTP and
 * {@code bin/stageflow}.
 */
package io.stageflow.bench;
