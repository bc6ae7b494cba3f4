# CL4. Watchers were told that a silent route answers

**Showed.** With all shards stopped, a watched log had a comment every 3 s, and was still open at 45 s. A watched sailing ended at 37 s.

**Found by** a model tester.

**Cause.** A sailing's comments came from a timer. A log's came from the leader's empty pages, which need no majority.

**Fix.** While a route has watchers, each gateway asks it for its log's end every 3 s, which only a confirmed leader answers. No comment is sent while that answer is 2 s late, and all the watches end if it times out. Having the leader confirm each empty page was the other choice. It would have left sailings to a second mechanism, and put idle watchers on the leader's watchdog.

**Cost.** One read every 3 s for each watched route and gateway. It keeps no route awake. A watch now ends after an outage of 9.5 to 12.5 s.

**Test.** `gateway.TestAWatchShowsLifeOnlyWhileItsRouteAnswers`.
