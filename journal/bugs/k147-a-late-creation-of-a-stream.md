# K147. A late try of a creation brings back a deleted stream

**Found by** reading, and then staged by a model tester on real processes. A `PUT` that was repeated with its key after a `DELETE` made the stream again, with its first body.

**Cause.** A creation ignored its `Idempotency-Key`. It could be repeated only because it found the stream there.

**Fix.** A keyed creation that makes or finds its stream leaves a digest of the path and the key, which outlives the stream. That key then makes [or finds](tu3-a-late-creation-found-the-successor.md) no other, and gets 410. Forks are checked at their claim, and again when they are made.
To repeat the first answer would take the stream's content type, and would tell a client that reuses a key that it has a stream. A refusal leaves the key unused, as an append's does.

A bare `PUT` has the very bytes of a new one, which must create. So no fix exists for that.

**Cost.** About 25 bytes for each key, for good. A client that sent one key with every `PUT` of a path must vary it.

**Test.** `streamapi.TestALateCreationBringsBackNoDeletedStream`.
