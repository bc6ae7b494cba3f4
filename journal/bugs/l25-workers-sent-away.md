# L25. O11's first fix sent away the workers of routes that were down for a moment

**Showed.** In the simulator, ten routes served with four workers each, and the launchers had no room for more. Two of each died, and for three seconds their places were not free. The keeper sent twelve of the other twenty away. When the shards were cut off for 15 s instead, it sent eight away, and a route stayed down afterwards.

**Found by:** not recorded.

**Cause.** [O11](o11-no-room-for-all.md)'s fix took any crew that did not serve, and had long waited for one of its workers, to be stuck for want of that one.

**Fix.** A crew is stuck only if for five seconds none of its groups has had workers for a majority of records that are not suspect.

**Cost.** After a restart of the shards at full launchers, the routes that fit wait those five seconds.

**Test.** `sim.TestRoutesThatFitWithFewerWorkersKeepThem`.
