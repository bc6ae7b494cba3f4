# K129. A zone's cut stopped a route for 12.4 s (not traced)

**Found by** a run of the peak on 42 machines, at `ba4351f7`.

**Cause.** It was never traced there. [A story of it](../measurements/a-zone-at-the-peak.md) showed a backlog that fills the workers' links.

**Fix.** Probably those of [A400](a400-a-backlog-fills-the-link.md) and [A403](a403-a-backlog-is-logged-at-once.md). Two invalid runs after the first had gaps of 2.3 to 3.8 s, but in one it took 5.3 s until every route had written. None has been made since the second.

**Test.** `sim.TestABusyCrewOutlastsItsZone`.
