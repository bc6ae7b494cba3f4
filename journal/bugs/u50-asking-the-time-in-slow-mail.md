# U50. Asking the time kept slow mail slow, and a route was silent for six seconds

**Showed.** In `sim.TestAClusterWithRoomToSpareComesBack`, once it had its old capacity again. That capacity is a multiple of the load, so [M10](m10-two-frozen-machines.md)'s extra mail had raised it by two fifths.
After a stop of the mail for one second, a route was silent for 6 s in all three seeds. At `552bef5` the test passes.

**Found by:** not recorded.

**Cause.** A call that came just after a round had left needed two round trips, and was given 1.5 s. The leader then dropped its readings, which held up every write. And it sent rounds beside its ticks, which ask the same.

**Fix.** The 1.5 s begin after the round under way should be back. No round leaves while other heartbeats' answers may be on their way, so in slow mail the ticks do the asking.
`limitCapacity` leaves the rounds out of the load, for the busy seeds too, which brings the capacities that we compared to within 2% of `552bef5`'s. The silence is now 4 or 5 s in 30 seeds of 30. The test looks once a second, as it always has, so 5 may be nearly 6.

**Cost.** In slow mail a call may wait up to 3.3 s for the time, and one that comes as the mail recovers may wait for the next tick.

**What is left.** The rounds also take about a fifth more of the processor. So at the old capacity, which the load now fills, a pause of every worker on several machines leaves a route silent for 6 s in 15 seeds of 40, and 18 with a form of this fix.
At `552bef5` it was 5. Asking the rest of the peers only after 300 ms, or backing off, did not help. That is listed under [O7](o7-restart-of-a-busy-machine.md).
And the five seconds hold only narrowly. With 30 writes a second in place of the test's 40, and so less capacity, the same stop of the mail left a route silent for 8 or 9 s in eight seeds, for 4 to 8 at `552bef5`. That is the known issue O10.

**Test.** `sim.TestAClusterWithRoomToSpareComesBack`. For what is left, `sim.TestBusyMachinesComeBackInTimeFromAPauseOfTheirWorkers`, which is expected to fail.
