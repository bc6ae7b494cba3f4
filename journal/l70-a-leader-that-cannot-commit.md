# L70. On a slow network, a leader that cannot commit is replaced too late (open)

**Showed.** In the simulator's seed 2825946789195737 at `ff73fc7`. The leader lost its mail with two followers and a gateway, a third follower's shard was dead, and every host sent 60 ms late.
A read took 0.9 s to reach the leader by way of a follower. The leader resigned 2.1 s later, and the election took 0.9 s. The next leader was still fetching from tiny tables when it was killed, just before the five seconds ran out.

**Cause.** Three waits come in a row, and two of them grow with the delay. The two followers that hear the leader vote for nobody else, so only its [watchdog](../internal/node/watchdog.go) ends its term.
That allows it nine store calls, and then looks twice. Its time begins only when a call arrives, although two followers have long been silent and the third cannot store.

It is not [L5](l5-calls-in-a-row.md): the story has real tables and whole pages. With hosts 100 ms late, the write reaches the leader after 1.1 s, which resigns after 3.0 s more. The election takes 1.4 s, and the answer 0.9 s.

| every host is late by | answered after |
|---|---|
| nothing | 2.3 s |
| 60 ms | 4.2 to 5.1 s, and up to 5.7 s with tiny tables |
| 100 ms | 6.4 to 7.0 s, and 6.2 to 6.7 s at `552bef5` |

**Fix.** None yet. In a trial the watchdog allowed three calls for nine. That gave 4.0 to 6.0 s, with four seeds of five still late, so it is not enough, and it was not tried on a busy leader.
A leader should give way as soon as those who answer it and can store are no majority, while silent ones might make one, and not wait for a call. That would run the first two waits side by side.
It must not do so where no other node would do better, since a leader without a majority that can store still answers reads. This was not built.

**Cost.** None.

**Test.** `sim.TestALeaderThatCannotCommitIsReplacedInTimeOnASlowNetwork` is expected to fail.
