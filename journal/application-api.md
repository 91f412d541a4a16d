# A second application, and tracing

## What the example needed

The example has about 120 lines. These parts would have been in every application, so they moved into the runtime.

| Need | Chosen | Rejected, without building it |
|---|---|---|
| Admission, ordered responses and no reply after a failed commit | `HttpFrontEnd` on Netty | The JDK's server: it exposes no connection to use as the ordering key |
| Typed items and state | `Json.createCodec`, `findValue`, `putValue` | A schema compiler in each application's build |
| A durable export | `DeferredStage.flushOutputs` after each batch | A flush at the coverage commit: a second member commits the same coverage, possibly first |
| Starting a cluster | `application.jar`, loaded by the ordinary node | A main class per application, which needs its own launcher and service unit |

Still awkward: an application depends on `stageflow-server`, which brings the mail libraries, and a stage cannot release a
body when its deferred stages are done with it.

## Tracing without a trace log

An event log per message would cost writes on the critical path, and would expire before the message does. The queue id is
already the message log's id, the record holds the envelope and the mailboxes, and each mailbox record holds the verdict.
`stageflow trace` therefore asks each node's log index and then reads the mailboxes. It costs nothing during delivery. It
has no per-stage timings, and cannot tell an expunged copy from one that a takeover has yet to deliver.

## Checking against Dovecot

Import and export passed their own round trip. A comparison with Dovecot 2.3's responses found two defects: STATUS reported
the folder id instead of the imported UIDVALIDITY, and Dovecot could not open an exported folder whose period was encoded in
modified UTF-7. The export now uses the escape of the `listescape` plugin.
