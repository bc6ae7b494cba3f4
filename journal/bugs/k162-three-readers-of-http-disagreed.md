# K162. The gateway's three readers of HTTP disagreed

**Found by** a new test. It sends over 500 odd requests to the plain path, to net/http and to the HTTP/2 server, with a token and without, and compares the answers. The first two agreed on all.

| over HTTP/2 | now, as over HTTP/1.1 |
|---|---|
| Spaces around a header's value were kept. A booking's key was refused for them, and a stream's counted as another key. | They are dropped. |
| Of two `Origin`, `Sec-Fetch-Site`, `X-Request-Id` or `Last-Event-ID` headers, the last counted. | The first does. |
| A `HEAD` was told `Content-Length: 0`. | It is told the body's length. |
| A malformed method, path or host was served, or got 403, 404 or 405. An unknown `Expect` was ignored. | Each gets 400. |

Over HTTP/1.1, that 400 had no `Date`.

**Cause.** Each reader had tests of its own, and only two pairs had ever been compared, on a few requests.

**Cost.** HTTP/2 looks at each byte of the method, path and host once more. We did not measure that.

**Test.** `gateway.TestAllThreeReadersOfHTTPAnswerAlike`.
