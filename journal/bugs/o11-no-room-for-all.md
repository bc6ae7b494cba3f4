# O11. When the launchers had no room for all the routes, even those that would fit did not serve

**Showed.** In the simulator, ten new routes with room for 30 workers: none served. A lone machine that was restarted with 20 routes and `--max-workers 50` was not ready in 12 s, and logged what to do. With `--nodes-per-worker 10` it was ready in 2.3 s.

**Found by:** not recorded.

**Cause.** A keeper starts three workers of each crew first, which is right while the records are trusted. New records, and those of a machine that has restarted, need all five.
[O3](o3-too-many-workers.md)'s refusal covers only routes that a lone machine is asked to create.

**Fix.** A launcher's refusal now says whether it is full of workers that have started. When crews that lack the workers to serve have waited five seconds at full launchers, their keeper [completes as many as it can](../../internal/keeper/room.go),
the catalog's first. It asks the workers of the rest to leave, and those crews then get only the places that no other needs to serve ([L26](l26-set-aside-for-good.md)). Of twenty routes with room for ten, ten served in the simulator with one keeper, and nine or ten with three.
On the lone machine, which has room for eleven beside the catalog, nine served after 10 s and eleven after 14 s.

**Cost.** The routes that fit wait those five seconds, and the others wait for an operator. Each keeper may be left with a crew that it cannot complete. A full launcher has no room for a handover, so its workers run to the ends of their lives.
Lambda and older launchers do not say that they are full, and nothing changes there.

**Test.** `sim.TestSomeRoutesServeWhenTheLaunchersHaveNoRoomForAll`, `sim.TestTheRoutesThatFitServeAndGoOnServing`, `launcher.TestAFullLauncherSaysSo`.
