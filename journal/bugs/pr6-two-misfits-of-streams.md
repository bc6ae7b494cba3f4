# PR6. Streams refused a client that had stopped sending, and a weak `ETag`

**Found by** a model tester, on real processes. A client that closed its sending side got 503 for every read. An `ETag` that had passed through nginx with gzip got 400 as `If-Match`.

**Cause.** net/http takes the first for a client that has left. The second begins with `W/`.

**Fix.** Only a wait for news ends with the request's context, and `W/` is skipped.

**Cost.** A read whose client has really left is finished.

**Tests.** `TestAClientThatHasStoppedSendingIsAnswered`, `TestAnETagThatAProxyHasMadeWeakIsStillACondition`.
