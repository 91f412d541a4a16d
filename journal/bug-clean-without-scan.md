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

## Formats that clamd skips, and its temporary space (RP4 and the rest of CO4)

The conclusion above was wrong in both parts. Debian's clamd also has no RAR module, so a RAR archive was `Clean` too, which made it a common case.

| Option | Result |
|---|---|
| Ship signatures for the skipped formats, so that clamd reports them at any depth | Not built. Each operator must install them, and their alert would end a scan that could have found a virus |
| Magic number of each attachment, and the methods of a ZIP file | Misses a RAR file in a ZIP or tar file |
| Search every offset, inflate ZIP and gzip with the JDK, and call the content of other containers unknown | Chosen: `ContainerFinder` and `Container` |

A format that clamd skips gives `Unscanned` and Junk. One that it unpacks but the node does not (7z, xz, a PDF attachment, uuencode) gives `Unverified` and no change of folder.
Overlapping entries are inflated side by side, because a false header could otherwise consume a real one. A magic number below 5 bytes counts only at the start of a file.
The RAR probe runs only for a message with RAR. It was never run against a clamd that has the module.

Free space can be probed after all: a small gzip file that unpacks to the size that the message needs, and ends with something that causes an alert.
Zeros followed by an encrypted ZIP file gave OK, also behind a ZIP or PE header, since clamd did not look for the embedded archive. A padded encrypted PDF file works, in 18 ms for 2 MB.
The probe precedes the scan, because clamd caches an OK by hash, and a later scan would repeat it. A result is valid for 10 s.
With a temporary directory of 4 MB and an infected attachment of 2.5 MB, b4d3e84c says `Clean`; now the message takes the fallback, and is [scanned again](fallback-rescans.md).

Still open: a container in a PDF stream without the name `/EmbeddedFile`, in an unknown installer or of an unknown format, and space that ends between probe and scan.
