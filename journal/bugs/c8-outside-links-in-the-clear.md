# C8. `--tls` left an outside NATS or PostgreSQL in the clear

**Showed.** With `--tls --nats nats://…`, the form that deploy.md showed, the NATS token and a customer's name could be read on the wire.

**Found by** the first search of `52f117e`.

**Cause.** Outside URLs were passed on as they were. PostgreSQL's default mode verifies nothing, and falls back to no TLS.

**Fix.** With `--tls`, `up` refuses to start unless each such link is encrypted and checks the server's name. For PostgreSQL we ask the driver what it would do with the URL and the environment,
for every server and every fallback. `verify-ca` is not enough, since a cloud's authority vouches for all its customers. Only the URL itself can waive the rule: see [security.md](../../docs/operate/secure.md#tls).

**Cost.** A cluster that ran with `--tls` and such a URL does not start until the URL is changed. An older program passes `insecure=true` on to PostgreSQL as a setting, so take it out before going back.

**Test.** `cluster.TestTLSRefusesAnOutsideLinkThatIsNotVerified`. `e2e.TestTLSCoversAnOutsideNATSAndPostgreSQL` serves a route over each verified form, and over the waived ones.
