# Z4. Functions served from a DynamoDB table that every shard had refused

**Showed.** On the emulators, with five machines and functions that go to the table directly. The table was replaced with an older copy, and all five shards stayed down. `up` was restarted on each machine. The next functions sold a seat again, and `/healthz` was 200.

**Found by** an independent tester, on real processes.

**Cause.** A function uses the table whose boot is in its payload. That was the boot of whichever table `up` found when it started, which no shard need have judged.

**Fix.** A keeper [names the table](../../internal/keeper/server/table.go) only once most of a group's shards have answered it under that boot. A shard answers only after its gate, and a table never goes back under its boot.
Until then a function that would go directly refuses to run, as an older one does too. A keeper of an older program is not cured. That left [Z25](z25-nobody-counts-direct-writes.md).

**Cost.** A keeper that has just started staffs a group with such functions only once it has reached most of that group's shards. Until then each launch on Lambda with DynamoDB waits up to half a second.

**Test.** `e2e.TestNoFunctionIsSentToATableThatIsBehind` and `server.TestATableIsNamedOnlyIfMostOfAGroupsShardsServeIt`.
