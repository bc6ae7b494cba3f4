# A240. A leader whose shard keeps restarting is replaced too late, if the network slows just then

**Showed.** In the simulator's seed 9006364, with [A24](a24-only-others-know.md)'s last fix, on a branch. The leader's shard began to restart again and again, and every host began to send 60 ms late. A read was answered about 0.1 s too late.
A story with real tables shows it without that fix, at `0a166e2`. A write took up to 0.2 s with nothing slow, and up to 3.2 s at 60 ms, in 60 seeds each. At 100 ms three seeds took 4.0 to 4.7 s, and the fourth was late.

**Found by** a soak.

**Cause.** In the seed, the waits came in a row. The leader gave up after 1.1 s, and the first follower stood 0.8 s later. In two rounds of pre-votes several stood at once, and none won, which took 1.4 s.
The third round and the vote took 0.6 s, and the new leader's fetches from tiny tables the rest.

In the story it is the pre-votes too. A candidate refuses rivals only for 0.1 s and the average round trip, which has yet to catch up with the network. So it gives way just before its own pre-votes arrive, and then ignores them.
Each does that in turn, and the next round has backed off to nearly a second. [A131](a131-a-rejoin-beside-an-unheard-worker.md) has the same wait.

**Fix.** [Rivals now settle it without a timer](../decisions/echoes.md#rounds-of-pre-votes-were-lost-a240-l70-l72), and the leader tells its followers of the restart. Earlier we had tried these in [the election](../../internal/node/election.go), in 200 seeds of the story:

| trial | median | longest | late |
|---|--:|--:|--:|
| none | 4.4 s | 7.8 s | 56 |
| a candidate allows for the latest round trip | 3.2 s | 6.2 s | 6 |
| or for twice that | 3.2 s | 8.2 s | 6 |
| a candidate that has given way still counts its pre-votes | 3.2 s | 5.6 s | 6 |
| the last two, and followers stand further apart by the latest round trip | 3.2 s | 5.8 s | 4 |

None is enough. The first happens to pass the test's 40 seeds, and is one line, so it is the place to begin. But it changes every election in which mail is late, and would leave the bug open.
It was not kept, and not tried on other tests or on fresh seeds. The runs that stay late have not been traced.

**Cost.** None.

**Test.** `sim.TestALeaderWhoseShardKeepsRestartingIsReplacedInTimeOnASlowNetwork`.
