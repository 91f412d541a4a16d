# Content that clamd skipped was labelled Clean (CO4)

Found by an independent tester, connectors, with real nodes and clamd. A test signature in a password-protected ZIP file got
`X-Virus-Status: Clean`, although clamd had every option that the manual required.

**Cause.** clamd answers OK for encrypted content unless `AlertEncrypted` is set, and only `AlertExceedsMax` was probed.

**Fix.** `ClamdProbe` also sends an encrypted ZIP file and an encrypted PDF file, since archives and documents have separate options.
Each probe is an attachment of a message, so that it takes the path of real mail. `Clean` needs an alert for all three.
An encryption alert is now `Unscanned`; it was `Infected`.

**Test.** `EncryptedArchiveTest`, with a real clamd. It failed before the fix.

**Cost.** Without `AlertEncrypted`, all mail is `Unverified`, in the same folders as before. With it, harmless encrypted attachments go to Junk.

## What remains

clamd 1.4.6 answers OK for a ZIP entry with LZMA compression, also with its alerts for broken files and macros. The tester saw the same
for an attachment that exceeds clamd's free temporary space. That reply is the node's only input, and equals the one after a complete scan.
A probe cannot help: the first case depends on the message and not on an option, and the second on the free space at that moment.
A node would have to unpack every nested container format itself, which is the scanner's job. The LZMA case is an expected failure.
