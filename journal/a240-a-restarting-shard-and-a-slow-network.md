# A240. A leader whose shard keeps restarting is replaced too late, if the network slows just then (open)

**Showed.** In the simulator's seed 9006364, with [A24](a24-only-others-know.md)'s last fix, on a branch. The leader's shard began to restart again and again, and every host began to send 60 ms late. A read was answered about 0.1 s too late.
A story with real tables shows it without that fix, at `0a166e2`. A write took up to 0.2 s with nothing slow, and up to 3.2 s at 60 ms, in 60 seeds each. At 100 ms three seeds took 4.0 to 4.7 s, and the fourth was late.

**Found by** a soak.

**Cause.** In the seed, the waits came in a row. The leader gave up after 1.1 s, and the first follower stood 0.8 s later. In two rounds of pre-votes several stood at once, and none won, which took 1.4 s.
The third round and the vote took 0.6 s, and the new leader's fetches from tiny tables the rest. We have not traced the story, so it may have other waits.

**Fix.** None, and none has been built. It would change the timing of every election.

**Cost.** None.

**Test.** `sim.TestALeaderWhoseShardKeepsRestartingIsReplacedInTimeOnASlowNetwork` is expected to fail.
