# C2. Two clusters shared one booking port, and a seat went to two customers

**Showed.** Two `up` of one user, with the same `--listen` and two gateways each, were started together. Both printed `Ready`, and the kernel
dealt the connections to two ledgers.

**Found by** the first search of `52f117e`.

**Cause.** `up` kept a port between two runs of its server on a socket with `SO_REUSEADDR`, which keeps nobody out. Gateways share `--listen` with `SO_REUSEPORT`, and so shared it with the other cluster's.

**Fix.** `port.Own` listens for a moment, which only one caller can, and then keeps the socket bound with `SO_REUSEPORT` alone. A second `up` gets
"the port is in use". A server that finds its port in use asks to share it, which the kernel grants only to the owner's user. The socket is plain TCP, since we do not know that
Multipath TCP, Go's default, stays bound when it stops listening.

**Cost.** Every server's socket now has `SO_REUSEPORT`, so a program of `up`'s own user that sets it on purpose can listen beside a server. That user can read the secret anyway.

**Test.** `e2e.TestNobodyTakesAPortWhileItsServerIsDown` and `port.TestAnOwnedPortIsForItsOwnersServersAlone`.
