# L70. On a slow network, a leader that cannot commit is replaced too late

**Showed.** In the simulator's seed 2825946789195737 at `ff73fc7`. The leader lost its mail with two followers and a gateway, a third follower's shard was dead, and every host sent 60 ms late.
A read took 0.9 s to reach the leader by way of a follower. The leader resigned 2.1 s later, and the election took 0.9 s. The next leader was still fetching from tiny tables when it was killed, just before the five seconds ran out.

**Found by** a soak.

**Cause.** Three waits come in a row, and two of them grow with the delay. The two followers that hear the leader vote for nobody else, so only its [watchdog](../../internal/node/watchdog.go) ends its term.
That allows it nine store calls, and then looks twice. Its time begins only when a call arrives, although two followers have long been silent and the third cannot store.

It is not [L5](l5-calls-in-a-row.md): the story has real tables and whole pages. With hosts 100 ms late, the write reaches the leader after 1.1 s, which resigns after 3.0 s more. The election takes 1.4 s, and the answer 0.9 s.

| every host is late by | answered after |
|---|---|
| nothing | 2.3 s |
| 60 ms | 4.2 to 5.1 s, and up to 5.7 s with tiny tables |
| 100 ms | 6.4 to 7.0 s, and 6.2 to 6.7 s at `552bef5` |

A bare majority has the same wait. Two shards are dead, and the leader loses its mail with one of the other two followers, and that one's shard. In 16 seeds a write took up to 1.4 s with nothing slow,
3.6 to 5.3 s with hosts 60 ms late, and 5.4 to 6.3 s at 100 ms. In the run of 5.3 s the leader resigned after 3.7 s. The trials below were not run on this story.

**Fix.** A leader that misses a follower resigns sooner if its log waits, and names its heir, which asks the time at once. [echoes.md](../decisions/echoes.md#waits-that-came-in-turn) has the figures. Two earlier trials fell short.

In one trial the watchdog allowed three calls for nine. That gave 4.0 to 6.0 s, with four seeds of five still late, so it is not enough, and it was not tried on a busy leader.

In a second, on `0df6c8c`, the watchdog had a leader resign at once if an entry had waited 0.3 s, and those who answered it and could store were no majority, while the silent would have made one.
At 60 ms that gave 3.7 to 3.8 s in place of 4.2 to 4.6. At 100 ms it gave 4.5 to 5.0 s in four seeds, and 5.7 s in the fifth, so the test still fails. In that one the leader resigned after 2.9 s,
the first follower with the whole log stood 0.7 s after it heard of that, and the election took 1.0 s. The seed that showed the bug still failed at `ff73fc7`, on the same call.
So it was not kept, and it was not tried on other tests or on fresh seeds.

The rule still needs an entry that waits. One that needs none must not act where no other node would do better, since a leader without a majority that can store still answers reads. That was not built.

**Cost.** On a slow store, a leader with a silent follower may resign after three slow calls, where it took nine.

**Test.** `sim.TestALeaderThatCannotCommitIsReplacedInTimeOnASlowNetwork` and `sim.TestALeaderOfABareMajorityIsReplacedInTimeOnASlowNetwork`.
