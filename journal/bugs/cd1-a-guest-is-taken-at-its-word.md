# CD1, CD3. A hostile library client can stop routes (open)

**Found by** a model tester, who attacked [the guests' rights](../decisions/own-tokens.md) with letters that the library never sends. Before those rights, such a client could do this and far more.

**CD1.** A read names the last committed place that its caller has seen. One that the log lacks made all five records count as lost, until `accept-loss`.
**CD3.** A creation says after which number its groups begin. With the highest, the next number wrapped to the catalog's own.

**Cause.** `catalog.HearsGuest` judges the kind of a call, and not its fields. By reading, a call's clock, a wake's end and a creation's version are believed too.

**Fix.** None has landed.

- To ignore a guest's place would give up a protection: an honest library client may be the only one who knows of a lost write. The leader could sign each place that it gives out, which is on every booking's path.
- To bound that one number leaves the creation's other fields. A guest should ask a keeper for groups by name, as it does to publish them, and send the catalog no command.

**Test.** `catalog.TestAGuestStopsNoGroup` is expected to fail.
