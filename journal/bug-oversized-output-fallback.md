# An oversized output took the fallback of every stateless stage (TG3)

Found by an independent tester, graph runtime. A stateless stage returned a list that a `flatMap` turned into 120 items of 4 kB. The request got 202, no item was
applied, and there was no failed item and no log line.

If the items exceeded 448 KiB, `OutputRouter.routeOutput` repeated the traversal with the fallbacks of all stages on the path, although they had succeeded.
The output now becomes a failed item, as documented and as on a path without a stateless stage.

Mail does not depend on the repetition: a `Delivery` has at most 1 KiB of header excerpt, 4 KiB of authentication results and the offsets of about 64 attachments.

Test: `GraphFailureTest.keepsARequestWhoseStatelessOutputIsTooLarge`, which applied the fallback without the fix.

Cost: such an item needs `failed retry` after a change of the application.

Not changed: the size includes vertex names and keys, with 4,096 bytes of allowance in all. An excess ends in a failed item.
The count of items was [corrected later](bug-item-limit-counts-stateless-inputs.md).
