# A43. A rejoin waited four seconds for a leader that heard no peer

**Showed.** In the simulator's seed 354, once other fixes had reshuffled it. In a route of three, one shard came back old as the leader's machine lost its mail. A read had no answer after five seconds.

**Found by** the simulator.

**Cause.** The rejoin needed the leader to store a term, and its letters did not arrive. The leader read its peers' terms only as it resigned for want of a majority, and one stray letter had put that off by a second.

**Fix.** A leader reads those terms at each tick at which it has heard no majority for 1.3 s.

**Cost.** As a rule, one more read of each record before such a leader resigns.

**Test.** `sim.TestALeaderThatHearsNoPeerSoonStoresARejoinsTerm`.
