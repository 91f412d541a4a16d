# The load generator and the definition of peak

**Problem.** The generator must offer a fixed rate whatever the servers do, with realistic connections, and record enough to check every promise.

One thread draws Poisson arrivals per message and assigns each to an open connection; each connection is a virtual thread with a blocking socket.
Arrivals per connection were considered and dropped: with connections of hundreds of messages, a step in the rate would take seconds to arrive.
An event-driven client was not measured. The generator reports its own lag instead, and a run is invalid above 500 ms at p99. A cold generator exceeds that in its first seconds at 2,000 messages/s with TLS.

Peak divides the accepted messages by the time until the index has drained. The accepted rate alone would reward deferring the index.

Mistakes found by running it:

| Mistake | How it showed | Fix |
|---|---|---|
| Whole connections were retried, and one-message spam connections came back sooner | The mean offered size fell from 18 KB to 13 KB at 10 times peak | The mix draws every connection; retries only fill it |
| The delivery probe waited for whichever node it had picked | Delivery p99 of 22 s while the oldest undelivered message was 10 s old, with one of four nodes slow | It moves to the next node after 300 ms |
| CPU limits applied from the start | A one-core node spent the measurement in the JIT compiler | Warm up first, then limit |
| The IMAP client had no STARTTLS, which servers require off loopback | Probes reconnected for a minute each, adding load, and the check could not log in | STARTTLS |
