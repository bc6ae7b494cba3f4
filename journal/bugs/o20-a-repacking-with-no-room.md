# O20. On several machines, a change of `--nodes-per-worker` for which there was no room stopped routes

**Showed.** Of 60 routes, 29 stayed down until the change was undone.

**Found by** [an independent check](../decisions/attack-frames.md).

**Cause.** A single machine compares the new crews with its own `--max-workers`. Of several, each knows only its own size, so nothing was compared.

**Fix.** Before a repacking that adds workers, the machine asks every launcher for its capacity, and leaves a sixth for successors. If that is too little, it logs the figures and changes nothing.
After a full restart some launchers are late, so it looks again thirty times while any is silent.

We did not multiply the machine's own limit by the number of launchers, since a keeper's machine may be of another size, or have no launcher.
Nor does `up` refuse to start: it learns of the room only once it has joined, and by then its shards serve.

**Cost.** One call to each launcher, and only for such a repacking.

**Test.** `e2e.TestAChangeOfNodesPerWorkerThatHasNoRoomStopsNoRoute`, which was expected to fail, and `admin.TestARepackingWaitsForLaunchersAndNeedsTheirRoom`.
