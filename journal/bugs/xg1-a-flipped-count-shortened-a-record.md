# XG1. One flipped bit made a trusted record forget a write

**Found** by a model tester, with a proxy that stood for a bad network card. A page's count of items fell from 15 to 14 as a new worker read its record. Or a write's key changed from `w…` to `g…`.
Only minorities were ever cut off, and yet Bob got Alice's seat and index.

**Cause.** Each value had a seal, but nothing said that the newest was there. The shards' protocol had no checksum, so an older record passed for the present one, and voted.

**Fix.** Every message of `store/wire` ends with a seal: see [the decision](../decisions/checksums-on-every-link.md).

**Cost.** Five bytes and two passes of CRC-32C for each message, and protocol 4. A flip costs a connection.

**Test.** `wire.TestNoFlippedBitPasses` flips every bit of eight kinds of message. Its guard is `shards-messages-are-sealed`.
