# K129. A zone's cut stopped a route for 12.4 s (open)

**Found by** a run of the peak on 42 machines, at `ba4351f7`.

**Cause.** It was never traced there. [A story of it](../measurements/a-zone-at-the-peak.md) showed a backlog that fills the workers' links.

**Fix.** Probably those of [A400](a400-a-backlog-fills-the-link.md) and [A403](a403-a-backlog-is-logged-at-once.md). Two invalid runs after the first had gaps of 2.3 to 3.8 s, but in one it took 5.3 s until every route had written. None has been made since the second.

**Test.** `sim.TestABusyCrewOutlastsItsZone`.

**Left.** [A later run](../decisions/a-zone-that-returns.md#what-stands-in-the-way) took 4.2 s when a successor claimed before the handover. The simulator shows that a new keeper can cause this.
It may hear the successor before the predecessor. No report then says that the predecessor's routes serve, so `release` tells the successor not to wait for them.
`sim.TestANewKeeperCutsNoHandoverShort` counts the leaders that are fenced, and is expected to fail. It does not show the wait, nor that this was that run's cause.
