# A codec that threw in a remote attempt stopped the node (TG5)

Found by an independent tester, graph runtime. A stateless stage threw once, so its retry ran on a partner, and returned `null`, which the JSON codec encodes but
does not decode. The writer exited with "a value that this cluster encoded is malformed". The same output of a local attempt became a failed item.

A remote attempt calls the application's codecs four times: to encode and decode the input and the output. None of the calls was guarded.
`StageConsumer.callCodec` now guards all four, and a failure leaves the attempt unanswered. An existing rule keeps an unanswered item on its producer, where it
needs no codec, so the result no longer depends on where the item was first sent. Counting it as a failure of the stage was rejected, because the item would take the fallback instead of being kept.

Tests in `GraphFailureTest`, one case for each call, all of which halted a node without the fix: `keepsAnItemWhoseOutputCodecThrowsAfterARemoteAttempt` and `runsAnItemLocallyIfItsInputCodecThrows`.

Cost: the other items of that batch may run again, and the partner's health records a failure. The item waits while the producer's own stage is unavailable. The protocol is unchanged.
