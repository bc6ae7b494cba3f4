# K12. The runbook called a refill over while no keeper knew anything

**Showed.** In the independent check at `552bef5`, with the mailbox servers paused and the keepers restarted, the runbook's command showed 0 although no record on two emptied disks had been refilled.

**Found by** the independent check of the promises.

**Cause.** It added up what the keepers knew to be wrong. They answered, but held no buckets.

**Fix.** Routes that no keeper speaks for count in `mayfly_routes_down{cause="unheard"}`. A keeper that has not read the list knows of no routes, but then the catalog counts as unwell ([K11](k11-the-gate-missed-the-catalog.md)).

**Cost.** A dead keeper's routes count as down until another has taken them. Buckets that two keepers hold for a moment count twice, and may hide as many that none holds.
By our reading that breaks no promise: the runbook asks for 0 for some seconds, and a bucket has no keeper only until the others have missed its last one, which takes about a second.

**Test.** The same as K11's.
