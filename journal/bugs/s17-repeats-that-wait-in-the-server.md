# S17. Repeats of a slow write took PostgreSQL's connections

**Showed.** With a trigger that made each commit take 1.2 s, and reads as quick as ever, ten routes saved 0 to 5 writes each in 20 s. A third of the connections were waiting for a row.
[S15](s15-a-pool-that-runs-out.md)'s fix did not help, since quick reads keep calls from sharing.

**Found by:** not recorded.

**Cause.** A node repeats a write that is slower than its quickest recent call. In the server the repeat waits for the row until the first has committed, and then makes a slow commit of its own.
It holds a connection for both, and holds up any call that shares its transaction. When we made calls share at any slow transaction, most routes saved nothing at 0.8 s.

**Fix.** Once eight writes in a row have taken over 100 ms, a repeat [waits in the shard](../../store/postgres/repeats.go) until the call before it has ended, or its own caller has gone. It is only delayed, so the store's contract is untouched.
The same routes then saved 5 to 10 writes in 15 s. At 0.8 s they saved 12 to 15 in 15 s, against 6 to 12 in 20 s.

**Cost.** While writes are slow, a repeat cannot overtake a call whose packet was lost, for up to 1.5 s.

**Test.** `postgres.TestRepeatsOfASlowWriteHoldUpNoOtherCall` and `TestARepeatWaitsNoLongerThanItsCaller`.
