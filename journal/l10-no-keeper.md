# L10. A route waits for a keeper if too many of its workers have ended (open)

**Showed.** In the simulator, with the only keeper cut off, a route stops within one life of a worker.

**Cause.** Only a keeper starts workers, and workers end after ten minutes.

**Fix.** None. The platform ends every worker, so something must find the vacancy, fix a bid and ask for another. Whatever does that is a keeper, and the bug comes back once that too is out of reach.
These were thought through, and not built:

- *Let workers live on while no keeper is heard.* The lifetime is the platform's, and a storm would end them anyway.
- *Have a launcher start an ended worker again.* Its orders hold a bid that has been used, so it loses, and must: that is how duplicates are told apart. With a fresh bid it would evict the successor that a keeper has started.
- *Have nodes launch their successors.* Each would need the platform's credentials, which workers are denied, and a storm that takes a whole crew still needs a keeper.
- *Run a keeper beside every launcher.* The cluster's file can already say so.

One keeper that reaches what the route
needs is now enough ([L1](l1-keeper-with-dead-links.md)), a lost zone needs none at first ([L2](l2-lost-zone.md)), and `deploy/cluster.toml` has
three.

**Cost.** One more machine in the example.

**Test.** `sim.TestARouteOutlivesItsWorkersWithoutAKeeper` is expected to fail.
