# L10. A route waits for a keeper if too many of its workers have ended (open)

**Showed.** In the simulator, with the only keeper cut off, a route stops within one life of a worker.

**Cause.** Only a keeper starts workers, and workers end after ten minutes.

**Fix.** None. Nodes cannot launch their successors without becoming keepers, with the platform's credentials. One keeper that reaches what the route
needs is now enough ([L1](l1-keeper-with-dead-links.md)), a lost zone needs none at first ([L2](l2-lost-zone.md)), and `deploy/cluster.toml` has
three.

**Cost.** One more machine in the example.

**Test.** `sim.TestARouteOutlivesItsWorkersWithoutAKeeper` is expected to fail.
