# L75. Calls waited out their timers although a relay had been found

**Found by** the simulator, in seed 1794, once other fixes had changed that seed's course. Three of five workers had lost their mail to the gateway, and one of them won the election. A read had no answer in 5 s.

**Cause.** Most of that time went on replacing a worker, which was not traced to its end. But at 4.6 s a follower had brought back an answer, and the courier's other calls still waited for their next retries.

**Fix.** When a follower first relays an answer, the calls that are owed are sent through it at once.

**Cost.** One more letter for each such call.

**Test.** That seed, in `sim.TestSeeds`. Later changes may give it another course.
