# An unescaped non-ASCII key named another key (CG1)

**Found by** an independent tester, clients and graph runtime. After a deposit of 50, `curl '.../balance?account=josé'` returned 0.

**Cause.** curl sends the query's UTF-8 bytes unescaped, and Netty reads the request line as ISO-8859-1. The check of the encoding accepted those
bytes, but only `%XX` sequences were decoded as UTF-8. The admin API read its parameters in the same way.

**Fix.** Both check the encoding and escape the raw bytes first. The first fix decoded those bytes separately, so a partly escaped character still named
another key (XM3, from a second tester; `decodesAPartlyEscapedCharacter`). The admin API's HTTP server still answers 400 for some unescaped bytes.

**Test.** `HttpFrontEndTest.passesWholeQueryValuesToTheRoute` failed before the fix. `AdminServerTest` has the same case, and one for an error message that misquoted such a parameter (XQ2).

**Cost.** A route that took its key from such a parameter has stored state under the misread key, such as `josÃ©`. That key's escaped form still reaches it.
