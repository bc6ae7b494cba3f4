# L2. Losing one zone of three stopped routes for up to 13 s

**Showed.** Over 5 s in 12 of 40 simulated cuts, and in three of five real ones.

**Found by** the first search of `52f117e`.

**Cause.** Records and workers were each spread over the zones, but independently. So a zone took two nodes' shards and two other nodes' workers.
Their replacements preferred the emptiest zone, which was the lost one.

**Fix.** A worker runs in the zone of its shard ([fleet.go](../../internal/keeper/fleet.go)). A lost zone takes a minority, and the route needs no keeper
to go on.

**Cost.** A zone runs as many workers as it has records, however many launchers it has.

**Test.** `sim.TestARouteOutlastsItsZone`, and `sim.TestSeedsWithZones` for the placement under every other fault.
