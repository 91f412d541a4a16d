/** Address ranges and the PROXY protocol, which the SMTP and IMAP front ends share. */
package io.stageflow.mail.net;
