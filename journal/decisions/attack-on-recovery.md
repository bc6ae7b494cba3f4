# An attack on recalled logs, the link's budget and the cheaper worker

A tester who wrote none of it read the changes from `896cd649` to `ad10ac73` in the node, the worker, the shard, the mailbox server and the gateway. The aim was a lost write, a stale read or a wrong answer. The keeper's changes were not read.

## What was found

**A turn took letters that came after it had read its clocks.** All that a node knows of time assumes the reverse. `loop.Gather` took its items when its event ran, and not when the turn took its events.
So a worker that was paused within a turn took the mail of the pause at the time before it. A unit test shows that. The rest is reasoned: it would miss its own pause, answer a cue with an old time, and could stamp a hold early by the whole pause.
Each turn now has its own list, and there is a guard. The simulator drives loops itself, so no seed could have found this. A change to `loop.Runner` needs its own test of this rule.

**A gateway remembered a flood that had ended at once.** Its intake recovered only as calls came. After a quiet minute, it refused 2,048 calls of a burst of 3,072. It now forgets the flood once it has taken over a second to half fill. That was tested on made-up time, and not under a real flood.

**The seeds hardly ever recall a log.** That takes 16 kB since the last snapshot. It happened 8 times in 507 seeds. `TestReloadAtEveryStep` now compares `Reload` with the stored record after each step of random histories, on old disks too. To put it under the whole simulator, set `longTail` to 1, as below.

## What held

| change | why it should be safe | attack | result |
|---|---|---|---|
| `Reload` | Within an epoch, two logs that share an entry share all before it | `longTail` of 1: 1,760 seeds with 11,355 recalls, and 37 tests of rollbacks, twins, memos and eras with 1,171 | none failed |
| `Reload` and `Follow` | A value carries all that differs from its base | 2,000 random histories of 300 steps, with parts, late writes and old disks | none failed; each of three planted bugs failed within two histories |
| the budget | It only delays writes, which may land in any order | 1/400 of the room, and a panic if its count of bytes drifts: 1,326 seeds, in which it was full some 21,000 times | none failed |
| proofs by three followers | The same majority is counted | `thriftyLoad` of 0, in those 1,760 seeds: 3,107 such proofs | none failed |
| elections and heirs | They only choose who stands, and when | all of those seeds | none failed |
| short reads, and mail in rounds | The same look-up and checksums; the same bytes in order | `chaos` with those two constants: dead, rolled-back and damaged shards, a flipped bit, stale leaders, and stutter; 21,718 writes, 147 recalls | no promise broken |
| spaced looks | A call still waits for a look that began after it came | the same build on 13 quiet machines, rolled back and frozen; 10,547 writes | no promise broken |

Neither run on real processes is known to have woken a zombie, so they do not test the fence.

Only read: timers and lists that lie in their owners, strings that point into letters, quotations from guessed blocks, shelved streams, and the bounds on held refusals.

The random histories failed twice at first, both by the test's own fault. It gave two entries one position and term, and it gave an empty snapshot a term.

`Reload` has [since been removed](../bugs/a400-a-backlog-fills-the-link.md#the-recall-lost). The random histories remain for `Follow`, as `TestFollowAtEveryStep`.
