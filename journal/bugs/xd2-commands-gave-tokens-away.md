# XD2. Pressing Tab sent the admin token in the clear to any local user

**Showed.** On a cluster with `--tls`, completing a route's name sent the admin token to another user's server at `127.0.0.1:8081`. Commands that were given no `--ca` or `https://` sent theirs in the clear, and only then said that TLS was needed.

**Found by** a model tester.

**Cause.** The completion always called that address with the token. No client asked what a port speaks before it showed its token, and Go's keeps the token across a redirect to another port.

**Fix.** The completion sends no token. Commands and the Go client go through `wary.Transport`, which asks a host once without the token before it sends one in the clear, and drops it on a redirect to another host or port. Asking the gateway's host at port 8081 was the other choice, but the user has not named that address either.

**Cost.** One more round trip for each host, with a token and no TLS. Routes are not completed on a cluster with an admin token.

**Test.** `TestNoCommandSendsATokenInTheClearToATLSPort` and `TestNoCommandSendsATokenWhereItsUserDidNotSay` in `cmd/mayfly`, `cli.TestCompletionSendsNoTokenToTheUsualAdminPort`, and the guard `no-token-in-the-clear-to-a-tls-port`.
