# ZJ1. A `Replied` or `Recheck` that hung, or ended its process, stopped its route

**Found by** reading, before messages were released. In the simulator one such reply ended 70 workers in 30 s, and held up two harmless ones. One such recheck left every write unanswered.

**Cause.** A command is run before it is logged, so one that ends its leader leaves no trace. A client's is held back by its group client, and a timer by the count in `rsm/fatal.go`. A letter had neither, and each new leader settled it at once.

**Fix.** A leader commits a *notice* before it settles letters that it has inherited. That is the settlement of no letter, so it changes no state and no format. It names the letters, and how many leaders have got so far with each.
After two, a letter has a notice to itself. If that leader goes too, the letter is put off for as long as it is old, from a second to an hour. The time counts from the notice, so short lives of workers cannot put it off for ever.

| other way | why not |
|---|---|
| Count the terms since the letter was written, as for timers | A message may wait through many healthy leaders for a route that is down. Its reply would then be taken for fatal. |
| Store the count in the letter's row | It would be part of the digest and of the simulator's model, to decide nothing but a delay. |

**Cost.** After a change of leader, inherited replies are logged one commit later. Their clients do not wait for that. The count is only in the log, so a leader that is replaced after a snapshot forgets it, and the letter then ends two or three more.

**Test.** `sim.TestAReplyOrRecheckThatHangsOrEndsItsWorkerStopsNoCall`.
