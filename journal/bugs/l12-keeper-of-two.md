# L12. The only keeper of two machines would not use its own

**Showed.** In the simulator, with a launcher on each of two machines and the keeper on one. When the other lost its mail, the route stopped within two
lives of a worker, in ten seeds of ten.

**Found by:** not recorded.

**Cause.** The fix for [L9](l9-keeper-alone.md). The keeper heard only its own host, so it took itself to be the one cut off, and sent every launch to
the other machine. Before that fix it had blamed that machine, and used its own.

**Fix.** Such a keeper is not [alone](../../internal/keeper/isolation.go), unless it has a rival.

**Cost.** At first any keeper that it had ever heard counted as a rival, which left [L22](l22-the-last-keeper-of-two.md).

**Test.** `sim.TestTheOnlyKeeperOfTwoMachinesUsesItsOwn`.
