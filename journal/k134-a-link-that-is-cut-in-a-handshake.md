# K134. A link that is cut amid a TLS handshake is dialled again late

**Found by** the model that made [starved clusters start with TLS](tls-when-starved.md), as a cost of that change.

**Cause.** A new TLS connection has 10 s for its first answer. A client cannot tell a cut link from a server with a long queue of handshakes.

**Still open. No fix has been tried.** With the usual 1.5 s, a starved cluster never started.

**Test.** `remote.TestALinkThatIsCutAsItOpensIsSoonDialledAgain`, expected to fail.
