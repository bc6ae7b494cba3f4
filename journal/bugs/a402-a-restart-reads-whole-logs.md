# A402. A restart of busy shared workers is late when cores, disks or links are short

**Showed** [short of cores](../decisions/restarts.md), and after [real power cuts](../measurements/real-machines-again.md#power-cuts). Neither has been run again.

**Cause.** A worker must read each log whole, and a route's first rejoin waits for all five.
This is one traced kill of everything at the peak, with four crews on a busy 32-core VM:

| | seconds |
|---|--:|
| the workers have started | 1.0 |
| 95% of the logs are read | 2.5 |
| 97% of the records have rejoined | 3.3 |
| the last route has decided a hold | 3.9 |

The workers read 15 to 41 MB/s of their 75, while claims and reads took up to 0.95 s. So the shards were the limit. In a profile of one crew's restart, their scrub took more of the cores than the reads did: 5.4% against 3.5.
The late restart with 100,000 routes has [another cause](a441-a-restart-reads-the-whole-list.md).

**Fix, for links.** A worker's logs could hold 48 MB together, whatever its bandwidth. Snapshots are now [due sooner](../../internal/node/apply.go) if they would take over 1.5 s to read. In the test a write had waited 6.6 s.

**Not fixed for cores and disks.** Those cases are now listed under [O7](o7-restart-of-a-busy-machine.md). To try: let the scrub wait while callers do.

**Cost.** More snapshots where `--worker-bandwidth` is under 40.

**Test.** `sim.TestACrewWithLongLogsRestartsInTimeOnAThinLink` shows only the link, since the simulator charges processor time by the event, and a shared worker has few.
A simulated power cut of 3 s at the real cuts' size, 200 routes and 4,000 writes a second, left a write waiting only 0.7 s. So their backlog alone does not make them late.
