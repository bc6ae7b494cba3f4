# TB7. A web page could not read a stream's 401

**Showed.** With a wrong token there was no `Access-Control-Allow-Origin`.

**Found by** a model tester.

**Cause.** The streams' handler set it, and the gateway refuses some calls before that runs.

**Fix.** The gateway sets it, on every answer of an endpoint that is for web pages. The streams' own check of origins has gone.

**Cost.** None.

**Test.** `gateway.TestWebPagesNeedATokenOrThisMachine`.
