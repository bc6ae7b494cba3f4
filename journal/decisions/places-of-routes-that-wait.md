# The places of routes that only wait

## The problem

Where routes sleep, only so many may be awake. Each kind of route that never rests had its own rule for giving way, with its own clock: one for streams' TTLs, one for senders, and none for alarms ([BC9](../bugs/bc9-alarms-took-every-place.md)).
All went by calls, which a client that retries never stops making ([BC12](../bugs/bc12-homes-and-legs-waited-for-each-other.md)). And there was no line for a place, so a route that had given way could take it straight back.

## The design

- **One line.** The line that paced a crowd now also holds all who find no place, and the sleepers whose timers are due.
- **A route that could sleep does,** when a place is wanted. What operators must see of it stays with the keeper.
- **The others give way by [one rule](../../internal/keeper/giveway.go),** as many as are in line. A sender counts as waiting by what its leader has answered, and not by what it is asked.
- **A reply needs two places at once.** So the senders that have waited longest stay, and the receiver that each names goes first. Settled replies are in the log, so each step is progress, even with two places.

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
|---|---|
| Count no held write as a call, and change nothing else | Its client still asks the keeper for a place, and races the receiver for it. |
| Keep some places for receivers | It takes room from everybody. A receiver that is then called becomes a sender in that place. |
| A plain line, with no order | Senders and receivers can alternate, and never be awake together. |
| The messenger marks its requests, which go first | It goes on asking for ten seconds for a sender that has left. And one busy sender would keep all plain calls out. |
| The sender's leader names its receiver | Chosen. Only a sender that is stuck gets anything ahead of others. |

## Numbers

In the simulator, until every write had its replies, in four seeds:

| senders | receivers of each | places | seconds |
|--:|--:|--:|--:|
| 2 | 1 | 2 | 5.3 to 5.7, and before none in 19 |
| 6 | 1 | 6 | 5.6 to 6.3 |
| 8 | 1 | 3 | 23 to 24 |
| 3 | 3 | 2 | 28 to 29 |

A place turns over in about 2.7 s, since an idle route keeps it for two.

## What is left

A route that answers calls keeps its place, so routes that are all in use still shut the others out. With a single place to spare, a sender and its receiver are never awake together.
