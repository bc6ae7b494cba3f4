# A write is answered once its replies are saved

**Problem.** A write that sent messages was answered from its leader's memory of their replies. A read could then show the state from before `Replied` ([BC6](../bugs/bc6-a-write-was-answered-before-its-replies-were-saved.md)).

| option | commits | why not, or why |
|---|--:|---|
| The gateway polls in the list too | 2 | Each endpoint needs a wait of its own, and users' machines get none. |
| A read waits for the replies that its leader has heard | 2 | A leader may die between the answer and the settlement. Its successor cannot tell which replies were heard, so the read is stale again. |
| A new leader's reads also wait for all inherited messages of clients | 2 | It must ask their receivers again. While one is down, the home's seat map, and the route's log and search, have no answer. Leaders change every ten minutes. |
| That, but a leader logs which messages are slow, and answers those only after their settlement | 2 | It leaves the same outage when both routes fail together, and needs a new kind of row, and waits in reads, writes and feeds. |
| **Answer after the settlements' commit** | 3 | Chosen. It deletes a rule, and no route's reads depend on another route. |

Only the last was built. A read that is right while the receiver is down needs a majority of the sender to know the reply, and that is the third commit.

**Cost.** The settlements were always logged, so nothing more is written, but a journey's call waits about 13 ms longer. These ran in turn, on four cores of a busy machine:

    mayfly bench --routes 20 --rate 0 --orders 100 --past 0 --follow=false --warmup 3s --duration 10s

| a journey's sale, ms | before | after |
|---|---|---|
| p50 | 24.3, 24.6, 28.4 | 40.7, 36.9, 37.9 |
| p99 | 32.4, 33.0, 42.2 | 63.7, 48.1, 53.2 |

So a real day, whose p99 was 46 to 49 ms, will probably miss its goal of 60 by a little.
Plain bookings and all reads are untouched. A retry now always shows the reply that `Replied` was given, unless that has failed.
