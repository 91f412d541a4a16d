# Trusted relays and DNS blocklists

A trusted relay's spam reached INBOX under a new `X-Spam-Flag: NO`, and its `Authentication-Results` were hidden below ours. XCLIENT, XFORWARD and LHLO got 500.

## Which fields are the relay's

The relay's and the sender's fields arrive in one header, so the question is what the sender cannot have written.

| Option | Outcome |
|---|---|
| Believe the topmost field of each name | Unsafe: if the relay's filter is down, the topmost one is the sender's |
| Believe an id, as RFC 8601 does | Safe only if the relay removes that id from arriving mail, which we cannot see. Kept as a setting, by which the operator says so |
| **Believe what is above the relay's `Received`** | The default. It needs that field to exist, so a header without one has no trusted part |
| Let the relay's "not spam" override our score | Rejected. Filters append that verdict at the end of the header, among the sender's fields. "Spam" counts anywhere, since forging it gains nothing |

The scorer already visits every field, so it makes this decision, and SMTP only marks the envelope. A trusted result is not copied into the prepended fields,
which each replica stores per recipient; we only leave out ours.

XCLIENT and XFORWARD differ in who speaks next. After XFORWARD it is still the relay, which has accepted the mail and keeps its priority. After XCLIENT the bytes come from the
original client, so the connection is admitted again under that address and loses all trust. Otherwise any client of a proxy could send a second XCLIENT.

## Blocklists

| Option | Outcome |
|---|---|
| Look up every connection on the accept thread's path | A refusal costs 14 µs, and a query needs a socket of its own. In a storm from new addresses, nearly all queries would be for clients that are refused anyway |
| Greet at once, and wait at `MAIL` | Hides the latency, but a listed client has by then cost a TLS handshake |
| **Read only the cache when admitting, and query before the greeting** | Chosen. The waiting connection gives back its reservation in the admission window; otherwise a silent resolver would look like load |

Lists answer refused queries with addresses in 127.255.255.0/24, and an expired domain can answer every name. Both would refuse all mail, so they count as failures.
