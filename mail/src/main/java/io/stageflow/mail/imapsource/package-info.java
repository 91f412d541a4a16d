/**
 * Reads an account of another IMAP server as the source of an import. It sends no command that changes the account.
 *
 * <p>A message counts as absent only if a listing of as many messages as the server has announced lacks it, or if a
 * search confirms its expunge. Content counts only if it has the announced size.
 */
package io.stageflow.mail.imapsource;
