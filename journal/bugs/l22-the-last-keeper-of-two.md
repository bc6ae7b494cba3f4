# L22. With launchers and keepers on just two machines, routes stopped if one of them lost its mail

**Showed.** In the simulator, with a launcher and a keeper on each of two machines, one lost all its mail. Two lives of a worker later, a write had no answer in 20 s, in ten seeds of ten.
It had one within 2 s of the mail's return. At `52f117e` the route went on.

**Found by:** not recorded.

**Cause.** [L9](l9-keeper-alone.md)'s fix. The sound keeper hears only its own host, and sent every launch to the other machine. [L12](l12-keeper-of-two.md)'s fix exempted it only if it had never heard another keeper.

**Fix.** What matters is whether the other keeper is still at work, and the store shows that. A keeper on one of two machines uses its own until it finds a counter
[above its own bid](../../internal/keeper/isolation.go). Then it holds back for a minute, as in L9.

**Cost.** If each of the two has a mailbox server and the mail between them is cut, they evict each other's workers for a moment once a minute. In two minutes, with workers that live 30 s,
there were 9 to 14 elections, against 7 to 11 before, and over 110 if neither holds back. If the other keeper then stops, the last may hold back for the rest of its minute.

**Only in the simulator.** We tried to run this on real processes, and `up` refused the cluster's file: launchers must be on five machines or more, as at `52f117e`. So no cluster can have this bug, or L12, or the fix's cost.
Should that ever be allowed, a part is left: if the machine that is cut off has a mailbox server and no gateway, the sound keeper may be the one that holds back. In ten seeds of ten some write then waited for over a minute.

**Test.** `sim.TestTheLastKeeperOfTwoMachinesUsesItsOwn`, `sim.TestTheKeepersOfTwoMachinesDoNotEvictEachOthersWorkersForEver`.
