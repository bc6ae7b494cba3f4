# C3. Another user took a server's port, and was sent the control token

**Showed.** Without `--tls`, another account listened at a server's port while that restarted. It was sent the control token, and read a booking from a shard's dump.

**Found by** the first search of `52f117e`.

**Cause.** As [C2](c2-two-clusters-on-one-port.md): any socket with `SO_REUSEADDR` could listen at a port that `up` was keeping.

**Fix.** C2's. That alone left one gap: where a machine has several gateways, each has a port of its own on `--listen`'s address, and `up` kept that port on the machine's address only.
Clients send the booking token there. `port.Extend` keeps it on both.

**Cost.** None. A machine whose `up` is stopped keeps no port, and other machines still call it. Only TLS helps then, so [security.md](../../docs/operate/secure.md) asks for it on a machine that others use.

**Test.** `e2e.TestNobodyTakesAPortWhileItsServerIsDown`. It listens as a stranger would, but under the same user, so that it needs no root.
