# A leap of the clock that nothing confirms

**Problem.** A lone machine whose clock was set ahead expired its holds, sold their seats again and trimmed its log ([N5](../bugs/n5-only-clock.md)). It cannot tell that from having been off or frozen for so long. We had concluded that there was no fix. But the two need not be told apart if one behaviour is safe for both: a hold that ends late sells no seat twice.

## Options

| option | |
|---|---|
| Keep the old time after a leap | Built earlier, and [removed](../bugs/u20-frozen-lone-machine.md). After a real outage `at` stays behind, and holds end early when that is mended. |
| Refuse to serve after a leap | Every reboot would need an operator. |
| Log a second time, the sum of what leaders have measured, and expire by both | Every election lengthens every hold, on any cluster. `expires_at` would only mean "not before", so nobody could replay the log from its `at`. Each lease needs a second time, and the ledger a version 3. |
| Have the launcher keep the last time in a file | It would not be in backups or outside stores, and replay could not depend on it. |
| **Log the leaps, and put off only the deadlines inside one** | Chosen. |

The second to the fourth were only reasoned about.

## How it works

Stamps follow the clock, as before. An entry may also carry an [anchor](../../internal/node/anchor.go): the group's time, the kernel's boot ID, and the machine's monotonic clock. Any later leader under that boot can work out from it what the time should be, in another worker or after a restart of `up`.

| where the leader runs | what confirms that time has passed |
|---|---|
| a lone machine, under the anchor's boot | its monotonic clock |
| a lone machine, under another boot | nothing |
| a cluster of machines | a node on another machine, or else its launcher's word, which another machine has agreed with |
| Lambda, with three or five nodes | the other functions |
| Lambda, with one node | its keeper's clock, in the payload, and its callers' |

If the clock is over 1.8 s from what is confirmed, the entry records a leap. The [timeline](../../internal/proto/state/timeline.go) of leaps is part of the state, so replay is exact.

- **Deadlines.** `Tx.Deadline(t)` puts a time that lies inside a leap off by the leap's length, and leaves any other alone. The ledger passes each expiry through it. Old logs have no leaps, so it needs no new version. `Reached` keeps its meaning, since a machine may use it for a time of day, or count on it to rise with `t`, as the ledger's own binary search did.
- **History** ages by logged time less all leaps. Until a leap is logged, the leader trims by the confirmed time.
- **Idle routes.** After a reboot only the log shows how long the machine had run. Otherwise a hold that ran out unread, hours before, would come back. So on a lone machine an idle route logs an anchor every 5 s while a deadline is pending, once when the last has passed, and every ten minutes while it has history to trim.
- **Those entries have no stamp,** and take no index. Our first design stamped them. A clock that was a year ahead for a few seconds would then have dragged `at` ahead on every route, where now it does so only on those that are called meanwhile. A leap that no stamp has followed is undone when the clock comes back.

**Nothing that was seen expired comes back.** An answer shows that only at a logged time past the deadline. Every later leap begins at or after that time, and only what lies beyond it can be undone.

## What it costs, and what is left

- After a reboot, a suspension or a freeze of a lone machine, a hold whose deadline passed meanwhile is still held, with an `expires_at` in the past. It lasts for what it had left at the last anchor, so up to 5 s more. The same goes for a backup that is restored on a lone machine under another boot.
- A deadline beyond the leap is not moved. So a wrong leap of an hour still takes an hour from a hold for a day.
- A clock that is set back and then forward again makes a leap. Holds that ran out unread within it are held again for a while.
- A log from before anchors believed the clock once, at its first start. [That is fixed](../bugs/first-start-believes-the-clock.md).
- Clocks that all run fast make no leap. Nor do clocks that hide a freeze ([U40](../bugs/u40-only-frozen-machines-are-heard.md)). Machines that are wrong alike confirm each other.
- An ordinary entry has no more bytes, and costs no system call. A leader's first on a new machine has about 20 more.

A throwaway benchmark ran and encoded 1,000 entries of one ledger command each, on one core of a Xeon VM. Five runs in turn took 5.96 to 6.32 ms at `cb00b65` (median 6.07) and 6.07 to 6.50 ms after (6.14), with the same 21,070 allocations.

## What went wrong

- While logged time runs ahead, an idle leader stamps a tick ten seconds after its last entry ([U3](../bugs/u3-time-stands-still.md)). Anchors kept putting that off, and a hold outlasted its time. `TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead` caught it. Such a leader now leaves it to the ticks.
- The simulator objects to a leap in the log if no clock has leapt. That check first forgot freezes, which stop the monotonic clock, and failed seed 286 wrongly.

## Tests

`sim/clockleaps_test.go` leaps under one leader, between workers and across a reboot, and confirms time by the monotonic clock, by other nodes and by a function's keeper. `state.TestNoLeapEndsADeadlineOrBringsOneBack` tries random leaps both ways.
`e2e.TestOnlyAnOutageThatNothingConfirmsPutsOffAHoldsEnd` runs real processes in namespaces with a boot ID and a monotonic clock of their own. No test sets a real wall clock, and the case of Lambda is only simulated.
