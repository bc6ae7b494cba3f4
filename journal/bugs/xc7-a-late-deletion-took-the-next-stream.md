# XC7. A late try of a stream's deletion took the next stream at its path

**Found by** a model tester, on real processes. A client gave up on a paused gateway, repeated its `DELETE` at another, made the stream again and appended. The first gateway woke, and deleted that.

**Cause.** A deletion named only a path, and its `Idempotency-Key` was ignored.

**Fix.** Each kind of deletion is tied to one life.

- A key gets a receipt that outlives the stream. A refusal is remembered too, since a late try of a 404 is as deadly. So a keyed deletion makes the groups, if there are none.
- `If-Match` takes an offset or an `ETag`, both of which name the life.
- The stock clients send neither. The gateway then looks up the life, sees that its client is still there, and deletes only that life.

A bare deletion that a proxy holds back with its connection open is a new request to Mayfly. Only a key or a condition can tell.

**Cost.** A bare deletion takes one more read, and gets 503 if its client has closed the sending side, which looks the same as leaving. A key costs about 25 bytes for good. They are a digest, and hold no path.

**Tests.** `TestADeletionsKeyTakesNoLaterStream`, `TestADeletionTakesOnlyTheStreamThatItNames`, `TestABareDeletionThatLandsLateTakesNoLaterStream`, `TestABareDeletionWhoseClientHasLeftIsNotBegun`.
