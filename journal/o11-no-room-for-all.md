# O11. When the launchers have no room for all the routes, even those that would fit may not serve

**Showed.** In the simulator, ten new routes with room for 30 workers: none served. A lone machine that was restarted with 20 routes and `--max-workers 50` was not ready in 12 s, and logged what to do. With `--nodes-per-worker 10` it was ready in 2.3 s.

**Cause.** A keeper starts three workers of each crew first, which is right while the records are trusted. New records, and those of a machine that has restarted, need all five.
[O3](o3-too-many-workers.md)'s refusal covers only routes that a lone machine is asked to create.

**Fix.** None was tried. Without the capacity, such a machine thrashes and runs out of memory.

**Cost.** Routes are down until an operator acts.

**Test.** `sim.TestSomeRoutesServeWhenTheLaunchersHaveNoRoomForAll`, which is expected to fail.
