# K147. A late try of a creation brings back a deleted stream

**Found by** reading, and then staged by a model tester on real processes. A `PUT` that was repeated with its key after a `DELETE` made the stream again, with its first body.

**Cause.** A creation ignores its `Idempotency-Key`. It can be repeated only because it finds the stream there.

**Still open. No fix has been tried.** A keyed creation needs a receipt that outlives the stream, as a keyed deletion has.

**Test.** `streamapi.TestALateCreationBringsBackNoDeletedStream`, expected to fail.
