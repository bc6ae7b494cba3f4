# K123. Five machines with two shards each do not heal

**Open. A fix was built, lost data, and was taken back.**

**Found by** a model, among the limits that the manual admitted. With one machine dead, each route runs on four records, beside four spare shards.

**Cause.** No move may give a machine more of a route's records.

**The attempt.** A rebuild could give a machine two of five, if every machine that was left had one already. We argued that every set of machines kept at least the records that it had. That forgot the silent machine, which may only be off.

A model tester showed it on real processes, as TV2. One machine was off for over `move-after`. Two others were then lost, of which one had taken the rebuilt record, and the first came back.
Three records of five were empty, and the route stayed down, in 5 runs of 5. In 2 of 2 with a lagging pair of shards, a hold had been confirmed on the two lost machines alone, and its seat was sold again after `accept-loss`. Without the fix, the route serves again within 5 s and loses nothing.

**Why no rule for silence will do.** A machine that is dead and one that is off look the same. To heal in the first run is to break, in the second, the promise that two machines may be lost.
Only an operator's word that the machine is gone could allow it, as a drain is. That was not built.

**Test.** `planner.TestFiveMachinesWithTwoShardsEachHeal` is expected to fail.
