# Runs behind the manual's limits, up to 0.3.0

The manual's page of limitations had these at `17bf798e`. Most are of older code.

## Seen, and not traced

No test shows any of these.

- **One restart of everything at the peak [took 10.5 s](../bugs/k127-a-slow-restart-at-the-peak.md).** That was a benchmark of older code. Twelve later runs took 2.8 to 4.9 s. This is K127.
- **A zone's cut stopped a route for 12.4 s on 42 machines at the peak.** That was older code, and is probably fixed. [Two later runs](a-zone-at-the-peak.md) had gaps of 2.3 to 3.8 s, but in one it took 5.3 s until every route had written. This is K129.
- **A few random simulations are late.** In [one](../decisions/soak.md#at-ddfe0843), a keeper came back to dead workers' old reports, and held a successor back. Of 700 with crowded workers, [five ran out of events, and one was late](../bugs/a460-a-load-guessed-too-much.md) for no known cause. This is K130.
  In one, a scan on a route that had just woken took over 5 s, as its keeper moved it between workers. That is seed 95 of `sim.TestSeedsWithSleep`, with errands, at `76d92555`.
- **After an outage of 20 s on four shared cores, some writes were undecided 20 s later,** although every route was writing after 4 s. [That was older code](../bugs/k133-writes-undecided-after-an-outage.md). This is K133.
- **Open watches fell silent during power cuts on real machines,** [180 times in one run](real-machines-again.md#power-cuts). Their gateways may simply have had no power. This is K137.
- **A gateway's first answer took [up to 6.4 s](../bugs/a130-only-the-keeper-hears-the-workers.md) after its links to the mail began to drop packets.** It then shared no mailbox server with the route's workers. That was on busy cores, and the simulator has no connections with which to stage it. This is K135.
- **`/readyz` can refuse for up to a second** after a [keeper's links are mended](abstaining-keeper.md). This is K138.
  Two more things were [seen once](independent-check.md): three idle routes were still awake after 31 s, and a machine first joined another instance of its cluster, and restarted its servers 1.7 s later.

## O7: a slow restart

With well over 100 workers a core, a restart of the machine or of all its shards took up to 15.4 s. With over 200, a kill or pause of every worker took up to 8.4 s, and a stall of the shards or the cores up to 13.7 s.
Shared workers do not always help: 375 nodes a core, at 20 a worker, once took 5.5 s. It is [likelier on several machines](../decisions/costs.md#several-machines).
New shared workers read every log whole, and leaders replay them. At the peak on one machine that took 3.0 to 3.9 s, but 5.3 with six cores fewer. After [eight power cuts of nine](figures-up-to-0.3.0.md#separate-machines) on five small machines, the last waiting write took 5.2 to 6.4 s. In the one that we traced, up to 3 s of that was the wait behind a backlog.
[While machines were joining and leaving](independent-check.md#a-cluster-that-changes), a restart took up to 8.9 s. All those misses are of older code. The test shows only workers of one node.

## Load and scale

Most of these were seen on real processes, at 0.1.0 or since. None is fixed. Those with no ID are figures, which benchmarks measure and no test does. Their remedies are mostly untried.

- **Ferrybook's peak of 40,000 writes a second misses its goals.** In short runs on a 32-core machine, [write p99 was 46 to 115 ms](figures-up-to-0.3.0.md#what-the-present-code-takes), for 35, and p50 26 to 32, for 16. It took 20 to 21 cores, for 16.
- **An on-sale misses its goals if half of its calls come by HTTP/1.1.** [Write p99 was 79 ms](figures-up-to-0.3.0.md#an-on-sale), for 50, in an invalid run.
- **At the peak, one machine has few cores to spare.** When the VM's host took 3.4 of its 32 away, older code had a write p99 of 2.4 s.
- **At the peak, recovery misses its goals.** [Killing 30% of the workers](figures-up-to-0.3.0.md#faults-at-the-peak) stopped a route for 1.07 s one time in three, for a goal of 1, and waits were then not normal within 8 s, for 5. After a stall of every shard they took 6 s. Older code [took longer](older-figures.md#faults-at-the-peak-at-4c88dfd4) on hosts that were short of cores.
- **A flood takes a fifth to over a third of what a cluster decides, if its gateways share the workers' cores.** [At three times the most that it carries](figures-up-to-0.3.0.md#a-flood-of-retries), reading and refusing each call once takes that much. Write p99 stayed uneven for the 15 s after. Give the gateways cores of their own.
- **If more calls come than a gateway can even refuse, they wait in its sockets for over 10 s.** On starved cores that was 30 s. No test shows it. This is K132.
- **K139. A flood of calls on a route's old bookings has its new sailings' writes refused too.** At 8,000 a second, 1 to 3% of those got 429 four times in a row. At 6,000 none did. Pace such work, and retry.
  Test: `sim.TestAFloodOfOldCallsSparesRecentBookings`.
- **On a network with round trips of 2 ms, the peak misses its goal of 50 ms.** On 42 machines, [write p99 was 102 ms](figures-up-to-0.3.0.md#separate-machines). Two minutes of newer code had 65 ms, and about 150 while a zone was cut off.
- **With one node a worker, the peak misses that goal by more.** On 156 machines, whose network it slowed, [write p99 was 198 ms](figures-up-to-0.3.0.md#one-node-a-worker) on 122 cores.
- **On starved cores, other limits of time are missed too.** [With a load of 200 to 500 on 28 cores](independent-check.md#with-sleep-all-at-once), recoveries took up to 9.5 s, a new route served after 5.7 s, and calls took up to 12.7 s to end, for 10. A few calls got 429 with no fault, and a timer and two watchers were seconds late. [With a load of 800](independent-check.md#at-a9e909b4), recoveries took 12 s or more, and on four shared cores one took 44.7 s. The same faults [keep their limits with cores to spare](starved-check.md). The late recoveries are cases of O7. No test shows the rest. This is K131.
- **One bad machine of fifteen can raise that minute's write p99 by more than half.** A slow one that leads many routes raised it 2.6 times in a small run, since it needs three or four seconds to pass them on. [At full size](figures-up-to-0.3.0.md#one-bad-machine-of-fifteen) that met the goal, but a dead machine in front raised it 1.6 times.
- **Many machines take more cores than their goal, and 1,000 miss theirs of 40 ms.** As processes on one host, [write p99 was 177 to 259 ms](figures-up-to-0.3.0.md#what-the-present-code-takes), in invalid runs. On a host that was short of cores, they once [took 41.5 s to be ready](../decisions/machines-in-the-catalog.md#measured), for a goal of 30. They have not run on a real network.
- **A250. On up to twelve machines, one that is silent slows every write.** It holds up store calls for 250 ms once, and they then take 20 to 40 ms until it counts as [dead](../../docs/operate/machines.md#list-the-machines), after `--move-after`. A seed must also have lost the catalog's record to a spare shard. `mayfly drain` ends it sooner.
  Test: `witness.TestASilentMachineOfASmallClusterSoonHoldsUpNoCall`.
- **With TLS, many workers on few cores start slowly.** Each needs seven handshakes. With 200 workers a core, a cluster took [about 20 s to be ready](../decisions/tls-when-starved.md), against 7 s without TLS. After a restart, that is a case of O7. Let routes share workers, as they do by default.
- **A large crew that loses three of its five workers at once takes over a second to serve again.** The two that are left must win and replay nearly all of its routes, each on one core. With 500 routes at the peak, that took [1.1 to 1.9 s](../decisions/storms.md).
  A lower `--nodes-per-worker` makes it touch fewer routes.
- **A [series of backups](../../docs/operate/backup.md#continuous-backups) is one process's work, into one folder,** and has all five copies of each route. Each backup reads every record's head and the catalog's copies, even of routes that sleep.
  The next backup waits while a shard is copied in full, and for a minute if one hangs. A shard is copied in full while it has over about 1.4 million tables, and after 500 backups with no pruning.
