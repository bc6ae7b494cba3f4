# XD1. With no token, another site's page listed and read every stream

**Showed.** A site pointed its own name at 127.0.0.1 once its page had loaded. Chromium then took the gateway for that site, and the page read whatever it liked.

**Found by** a model tester.

**Cause.** Only streams looked at `Origin`, which a browser leaves out of a `GET` of its own origin. Only the admin port looked at `Host`. Bookings looked at neither.

**Fix.** One rule, `auth.Source.Local`, judges `Host`, `Origin` and `Sec-Fetch-Site` on any port that has no token. The gateway applies it in `understand`, which all three of its HTTP paths call, and every other port in `httpjson.Guard`. The paths that need no token stay open, for load balancers. `0.0.0.0` and `[::ffff:127.0.0.1]` are refused as names, since a browser need not send `Sec-Fetch-Site` to them.

**Cost.** A proxy that passes on its own `Host` to a gateway with no token now gets 403 `foreign_origin`. It must rewrite that, or the port must have a token.

**Test.** `gateway.TestWithoutATokenOtherSitesPagesAreRefused`, and the guard `open-port-answers-only-to-loopback-names`.
