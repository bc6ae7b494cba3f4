# C16. With `--admin localhost:8081`, another listener was sent the admin token

**Showed.** On a machine whose `localhost` is `127.0.0.1` and `::1`, a program listened at `[::1]:8081` while the cluster ran. `mayfly status --admin localhost:8081` sent it the token.

**Found by:** not recorded.

**Cause.** A server at `localhost` listens at `127.0.0.1`, and [C3](c3-a-port-taken-by-another-user.md)'s fix kept only that. Clients try `::1` first. By reading, the same held for `--listen`, and for the servers of a machine that a cluster file calls `localhost`.

**Fix.** `up` keeps such a port at `::1` too, where calls are then refused and go on to `127.0.0.1`.

**Cost.** `up` does not start if something else has the port there.

**Test.** `port.TestLocalhostIsOwnedOnBothOfItsAddresses`.
