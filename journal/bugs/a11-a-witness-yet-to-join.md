# A11. Old disks were let in before the machine that knew better had joined

**Showed.** An earlier check reverted five store machines to before a stop, beside front machines that ran on or were started with them. 104 of 138 holds were lost, and 91 of 108.
[A3](a3-witnesses-not-asked.md)'s fix left this open whenever a store machine had a keeper too.

**Found by** an earlier check. Whose is not recorded.

**Cause.** The seeds drew a new instance. The front machines had to leave theirs and join it, and were taken for dead meanwhile.

**Fix.** A disk waits for a witness that answers that it has not joined, for ten seconds from when its own machine did. A machine that waits to join asks every second, in place of every two.

**Cost.** A start takes up to a second longer if front machines were up first, and ten if one is up and can never join.

**Test.** `progress.TestADiskWaitsForAWitnessThatIsUpAndHasYetToJoin` and `e2e.TestAFrontMachineKnowsThatEveryStoreMachineIsBehind`.
The latter failed now and then, though all five disks were found out. Its snapshots were taken before the shards' copies of the catalog listed the route, so no keeper knew of it. It now waits for those.
