# N4. A machine's memory goes back, and those who know are out of reach

**Showed.** A, B and C commit writes while D and E are cut off. A is resumed from an earlier snapshot of its memory, and now reaches only D and E. Its shard answers with its old records,
so those three are a majority that lacks the writes.

**Found by** the first search of `52f117e`.

**Cause.** Take the history in which A was paused at the snapshot, and B and C then failed. A, D and E have the same memory and the same disks in both. In that one they are a healthy majority,
and must serve.

**Fix, for one machine.** That argument assumes that a paused machine must serve beside two silent ones. The promises do not ask that, and a restarted one already waits there.
So an absence of a second [counts as a restart](../../docs/internals/witnesses.md#an-absence-counts-as-a-restart), unless every witness answers.

| option | verdict |
|---|---|
| End the boot and the streak, unless every witness but one answers | Each step must then be with two other machines. Writes would stop while four `up`s of five hang. |
| Answer nothing until every witness is back | One pause beside one dead machine would take a second shard away for good. |
| Take any one clock's leap for an absence | One stepped clock beside two dead machines would stop every route. All that answer must show it, by clocks that are never set. |
| **End the boot unless every witness answers, and keep the streak** | Chosen. Whole records speak only in pairs, so one that is wrong does no harm, and no write waits for more than it did. |

The price is that one of five machines which is paused beside two dead ones waits for them. [No rule avoids that](../decisions/two-prices.md), but a sixth machine does. Tests: `witness/absence_test.go`, with four guards.

**For machines that go back together,** no fix is possible. If A reaches any machine that knows better, [it stops](a2-lease.md), so a machine with a keeper or a gateway on its side is as a rule enough.

If its clocks hide the pause, *reaching* a machine means that it [answers in time](a19-hidden-pause.md).

A second reader checked this. It assumes that the hypervisor says nothing.

**Where the hypervisor speaks,** it is fixed. Every server and worker [maps the vmclock device](../../internal/base/vmclock/vmclock.go), compares its generation before each read or write of a socket on the write path, and exits if that has changed. `up` then restarts its servers, and forgets what it had seen at first hand.
That costs one read of memory a system call. A machine that is saved and resumed only once, which loses nothing, is restarted too, since its guest cannot know that.
The older vmgenid device is not used. Linux tells of it only by an event, some time after the guest runs again, so it would narrow the case and not close it.
`e2e.TestNoProcessActsOnceItsMachineHasBeenResumed` has a file in place of the device. No real snapshot has been tried. The layout is that of Linux's header. One copy of the specification has the flag at bit 7, where the header has 8.

**Cases that had a fix.** None of these has been staged on real virtual machines, and their costs are worked out.

| case | fix | cost |
|---|---|---|
| Above twelve machines, the shard goes back with its three peers | Every call waits for [a census](../decisions/census.md) of all machines | Measured there: write p99 rises by a third on 160 machines, and over twofold on 1,000 |
| Beyond a burst, critical calls asked no machine | They wait, and share the next canvass | Up to 250 ms on 1,000 machines, and eight times the datagrams in a storm |
| A firewall drops UDP | A canvass calls the machines that send no datagram | 250 ms once for each machine that dies |
| The shard counts past the one machine that knows | Counts have tags. One that differs is remembered as a run that the disk lacks | 8 bytes a shard in each fetch, and a call after a gap. A single count's tag is the same by chance once in 65,536 times |
| It goes back by a few writes, and takes as many steps again | [Marks have tags](../decisions/marks.md), which the disk keeps too | 2 bytes a mark. One is the same by chance once in 65,535 times |
| The shard goes back by less than a count, and is only read. A model tester found this by reading | The answer to a look has the last step that its machine knows of: `progress.TestALookFindsOutAShardThatLacksOnlyAStep` | A few bytes in each answer |
| A minority of seeds goes back, and the rest answer late | Only most seeds' answers cut a machine's second short | One stall of a second when most seeds fall silent |

The tags are random, not a hash of the writes. Only a shard that has gone back takes a count twice, so the write path need hash nothing.

**A peer that answers late** has no whole fix. Take a run in which the one machine that knows answers after six seconds, and another in which it has died and nothing went back. For five seconds every live process sees the same, and in the second run the route must answer within those.
We [tried longer waits](../decisions/saved-witnesses.md), and did not keep them.

**Test.** `progress.TestAMachineGoesBackWithItsMemory`, of which one half is expected to fail, as is the last case of `TestALookoutClearsNoCallOnceAMachineKnowsBetter`.
