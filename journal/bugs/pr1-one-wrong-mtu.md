# PR1. One machine of five with a wrong MTU stopped every route

**Found by** a model tester, on real processes. One machine lost its packets of over 1,280 or 1,400 bytes, under holds with 1 KB of details. All routes stopped together for up to 7.1 s, in four runs of seven. When it lost all its packets, the longest gap was 1.8 s.

**Cause.** [The keeper's probe](../../internal/keeper/reach/reach.go) of a shard is short, and gets through. So it [blames the sound machines](../../internal/keeper/relocate.go) whose workers' calls to that shard hang, and moves those workers. The bad machine is then given several of a crew, which claim their records and cannot read them.

**Fix.** In [the hosts' scores](../../internal/keeper/host.go):

- A shard that another host has lost too is not held against a host, unless that has lost a second shard. Only the workers that need that shard avoid the host.
- While their routes serve, even they prefer it to a host that is in real trouble.
- A host counts as troubled while the report of one of the crew's workers there is overdue.

In the simulator, nine seeds of twelve had a write wait over 5 s. The first rule alone left two of twelve, and all three none of 60.
To move no such worker unless some host was in good standing did as well, but after an outage none is, and the keeper then gave up after one move.
A long probe would have needed a long item on every shard, and would miss a loss in the other direction.

**A second cause.** The script still failed three times of three, with gaps of up to 11.9 s. The simulator's keeper has a machine of its own, but here the bad machine has one too.
That keeper rightly stood back, and came back ten seconds later, since the others' word no longer reached it. Its launches got only to its own launcher, where they evicted most of each crew. Now it [stays back](../../internal/keeper/hearing.go) until it hears its crews.
And no keeper launches on its own host while half of the others leave its launches unanswered, though they live.

**Cost.** If two hosts have lost one shard, and every other is in trouble, that shard's node may stay out until a score has faded, or its route needs it.

**A third cause.** `/readyz` still failed for 28 s in one run, while no hold waited over 1.1 s. By the logs, the bad machine's keeper kept its buckets, and could not be asked about them.
Once that has lasted 5 s, the checks and `status` now [read from each such group](../../internal/daemon/admin/unspoken.go). That costs up to 1,000 reads a check. With more such groups, or with `--idle-after`, they still count as unknown.
With one machine's outgoing packets of over 700 bytes lost, `/readyz` then passed from the fifth second on, in eight checks of ten. The other two each lacked one route, and were not traced.
The test is `admin.TestAKeeperThatCannotBeAskedLeavesTheClusterReady`.

**Not traced.** A first version of the test lost only the long messages, and not what followed on their connections, as TCP would. No worker was moved then, and yet writes waited for 6 to 23 s in five seeds of eight.
The tester also saw `mayfly status` call a sound group "not serving" while only one machine's outgoing long packets were lost. Neither was staged again.

**Tests.** `sim.TestOneMachineThatLosesLongPacketsStopsNoRoute`, `keeper.TestAKeeperStaysBackThoughItIsNoLongerToldThatItIsDeaf` and `keeper.TestAKeeperWhoseLaunchesAreLostStartsNoCrewOnItsOwnHost`.
