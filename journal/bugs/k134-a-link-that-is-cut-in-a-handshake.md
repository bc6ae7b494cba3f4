# K134. A link that was cut amid a TLS handshake was dialled again late

**Found by** the model that made [starved clusters start with TLS](../decisions/tls-when-starved.md), as a cost of that change.

**Cause.** A new TLS connection has 10 s for its first answer, since with the usual 1.5 s a starved cluster never started. The client did not tell a cut link from a server with a long queue of handshakes.

**Fix.** A slow server's kernel still acknowledges packets. So until its first answer, a connection to a shard or a mailbox server fails once that kernel has been silent for 1.5 s. The outside stores already had such a dialer, which is now `lan.Dialer`.
A cut link to a shard is given up after 2 s, and one to a mailbox server after 2 or 3.

**Cost.** A probe each second while a handshake waits. Many workers on few cores still start slowly with TLS, which is O7.

**Tests.** `TestALinkThatIsCutAsItOpensIsSoonDialledAgain`, in `remote` and `natsbox`, drops the packets of a real connection. Each took 10 s without the fix. The first replaces one whose dialer was a stub, and so had no kernel.
