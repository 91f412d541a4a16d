# The admin token could not be replaced as documented (CN9)

Found by an independent tester, connectors. After `admin.token` was replaced, `node reload --config` failed, and the former token stayed valid.

**Cause.** The command sent the new token, which the node had not read yet.

**Fix.** The two reload routes also accept the token that is in the node's file. Other routes do not, so the new token works only once the former one has ended.

**Test.** `AdminServerTest.acceptsAReplacedTokenOnlyForAReload` failed before the fix.

**Cost.** A reload request with a wrong token reads that file.
