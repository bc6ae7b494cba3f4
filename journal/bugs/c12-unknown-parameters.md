# C12. The admin port's reads took parameters that they ignored

**Showed.** api.md says that what a call does not take is a 400. `GET /v1/routes?x=1` got 200, and so did `/metrics` and `/healthz`. A misspelt `/v1/losses?routes=a` looked at every route.

**Found by** the first search of `52f117e`.

**Cause.** Only calls that change something had a list of parameters.

**Fix.** Every call has one. The live page's own files are no calls, and take any query.

**Cost.** A probe or a scrape that adds a parameter of its own now gets 400.

**Test.** `admin.TestNoCallTakesWhatItWouldIgnore`, and `admin.TestReadsTakeTheirOwnParameters` for the other side.
