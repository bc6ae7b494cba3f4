# L10. A route waits for a keeper if too many of its workers have ended (open)

**Showed.** In the simulator, with the only keeper cut off, a route stops within one life of a worker.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** Only a keeper starts workers, and workers end after ten minutes.

**Fix.** None. A trial in the simulator had a launcher start a worker again when it was killed, with each bid one higher. We had argued that this would evict a keeper's successor. That was wrong: the two bid the same, and one loses.
With the keeper cut off for three lives, in ten seeds each:

| what else happens | the route |
|---|---|
| nothing, or a storm | goes on |
| three shards restart, one after another | stops when the workers end. They had claimed again, so the launcher's bids lose |
| the workers end unseen, as with their machines | stops |

So it passes the test below, and leaves the bug. To mend the second row a launcher must read the counters, and to mend the third it must watch other machines' workers and start their successors. It is then a keeper, and the cluster's file
can already put one on every machine. Lambda has no launcher of ours. The trial is not in: it would be a second thing that starts workers, with none of the keeper's back-off or order of need.

These were not built:

- *Let workers live on while no keeper is heard.* The lifetime is the platform's, and a storm would end them anyway.
- *Have nodes launch their successors.* Each would need the platform's credentials, which workers are denied, and a storm that takes a whole crew still needs a keeper.

One keeper that reaches what the route
needs is now enough ([L1](l1-keeper-with-dead-links.md)), a lost zone needs none at first ([L2](l2-lost-zone.md)), and `deploy/cluster.toml` has
three.

**Cost.** One more machine in the example.

**Test.** `sim.TestARouteOutlivesItsWorkersWithoutAKeeper` is expected to fail.
