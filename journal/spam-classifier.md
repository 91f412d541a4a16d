# Spam classifier

Goal: at least 97% of spam with at most 0.5% false positives on a held-out third of the SpamAssassin corpus, without
sending ordinary short mail to Junk. **Result: 98.3% and 0.51% (7 of 1,383), one message over the goal.**

Every third message was held out. Unless stated, figures are ten-fold cross-validation on the other 4,031 (1,264 spam,
2,767 ham): recall at the threshold that gives 8 false positives. Differences of about half a point are noise.

## Design

A linear SVM (LIBLINEAR) over 2^18 hashed binary features, one byte per weight. Received, list and recipient fields are
not features, because they say which mailbox the corpus came from. Naive Bayes was not measured.

| Option (cost 4, length prior 100 unless stated) | Recall |
|---|---|
| Features unscaled; scaled by the root of their Bayes log ratio; by the ratio | 95.7%; **97.5%**; 96.9% |
| Cost 1; 16 | 96.1%; 97.8% |
| Length prior 20; **20 with cost 8**; 300 with cost 16 | 97.8%; 97.9%; 97.4% |

## Two wrong guesses

**Without a bias term, short mail would score near zero.** It did not: five of eight ordinary probe messages (a lunch
invitation, an invoice, a password reset) were spam. The corpus's ham is mostly technical mailing lists, and has little
mail of that kind. Fifty model-written ordinary messages in the training set fixed all eight (recall 97.2% before, 97.5% after).

**That fix was as good as it looked.** All fifty had `example` in their address and `charset=utf-8`, as most probes did, so
the model had learnt to recognize the supplement. With unique sender hosts and no feature for UTF-8, the probes'
margins shrank by up to 85%, and recall was 96.7%. That is the base of the next table. Two of 17 held-out ordinary messages
still go to Junk, so the supplement is too small; the shipped model trains on all of it.

| Tried and dropped | Recall | Note |
|---|---|---|
| No media type and charset features | 96.0% | |
| Word pairs | 95.8% | |
| Case-sensitive words | 93.4% | |
| `-.@` inside words | 96.3% | |
| Logistic regression | 96.2% | |
| Spam errors at a tenth of the cost | 96.9% | |
| No media type, charset or HTML-only feature | 96.8% | Base of the next three |
| ... plus words of URL paths | 96.6% | |
| ... plus Reply-To | 96.3% | |
| ... plus the shape of Message-ID and Content-Type | 97.6% | Four of nine probes became spam |

## The holdout was read twice

The first model (threshold margin 0.1) detected 623 of 632 with 9 false positives (0.65%). After the correction above, the
threshold was set to the highest that keeps 97% recall in cross-validation (margin 0.16: 97.4%, with 0.40% false
positives). That rule was chosen knowing the first result, so the second, 621 and 7, is slightly optimistic. The threshold
was not moved again to remove the last message.
