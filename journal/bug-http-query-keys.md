# An HTTP query answered for another key (CM7)

**Found by** an independent tester, clients. `account=a;b` gave the balance of `a`, a key of 500 Chinese characters got 400, and an absolute request target got 404.

**Cause.** By default, Netty separates parameters at semicolons and limits the request line to 4,096 bytes. It does not parse a scheme or host in a target.

**Fix.** A semicolon is an ordinary character, the line may have 16 KiB, and the scheme and host are ignored.

**Test.** `HttpFrontEndTest.passesWholeQueryValuesToTheRoute` failed before the fix.

**Cost.** A client that separates parameters with semicolons must use `&`.
