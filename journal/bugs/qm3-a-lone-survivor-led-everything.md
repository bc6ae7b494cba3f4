# QM3. When four workers of five died, the fifth replayed and led nearly every route

**Showed** in a staged story: 20 routes on shared workers, with a machine that takes 10 ms a command. The last route answered after up to 11 s in eight seeds, where it had taken up to 4.0 s. No release had it.

**Cause.** [A newcomer leaves the election to a survivor that has asked](../decisions/after-a-death.md), and a survivor stands first wherever those before it are dead. So a lone one won 93% of the routes.
Snapshots bound the replays of one worker's share at 2 s, and it had five shares, while four new workers were idle.

**Fix.** A node whose peers have all been dead keeps its usual place in the ring, and so replays ahead only where it would have been first. Its requests tell the newcomers not to stand back.

| | the survivor's routes, of 160 | slowest of the eight seeds |
|---|---|---|
| before the speed work | 120 | 4.0 s |
| with it | 149 | 11.0 s |
| with only the word in the request | 117 | 5.6 s |
| with only the place in the ring | 120 | not run |
| with both | 95 | 4.0 s |

The first column is from the test, with the ordinary ledger. With eight sets of seeds it is 95 to 109.

**Test.** `sim.TestALoneSurvivorLeavesRoutesToTheSuccessors`.
