# CL11. Caches served stale reads

**Showed.** Chromium kept a 410 after the sailing had been opened again. Varnish showed eight free seats 10 s after all were held.

**Found by** a model tester.

**Cause.** Only streams' pages and watches had `Cache-Control`, and HTTP lets a cache keep an answer that has none.

**Fix.** Every answer has `no-store` unless its handler says otherwise. The gateway sets it where it writes a head, and the other ports in `httpjson`'s server. `no-cache` was the other choice for a seat map. But its `ETag` leaves out `index` and `at`, so after a 304 a cache would give old ones. A stream's page keeps `no-cache`, since its tag covers all of it.

**Cost.** 25 bytes an answer over HTTP/1.1. A browser no longer sends `If-None-Match` unasked.

**Test.** `gateway.TestNoAnswerMayBeCached` and `httpjson.TestNoAnswerMayBeCached`.
