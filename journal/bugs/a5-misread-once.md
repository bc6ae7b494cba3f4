# A5. A value that was misread once cost the whole route

**Showed.** For one start, all five copies of one log value read wrongly. Every node gave its record up. When the disk read again, `accept-loss` said `Everything is lost`, and 1,176 holds were.

**Found by** the first search of `52f117e`.

**Cause.** An abandoned record keeps its old values until it has rejoined, but nothing read them again.

**Fix.** `accept-loss`, and its preview, use the log from before the abandonment if it reads back, and count its term. They pass it over only if every shard says that it lacks a table
of its snapshot (`lsm.Census`), since the route could then never go on. If it reads back in the inspection and not a moment later, the call fails and empties nothing.
A first fix told a lost snapshot by the clock: it did not try a log whose term was under a day old. That would have emptied any route that had had a loss accepted that day.

**Cost.** It still takes an operator: a node cannot tell such a record from one that was also [behind](a9-unreadable-and-behind.md). Inspecting a route that has stopped this way reads
its snapshot, for ten seconds at most. What is not read by then counts as there, so a huge route that had really lost a table was offered its log every time, until the fix for [A26](a26-a-huge-snapshot-is-gone.md).

**Test.** The stories *log is misread for one start*, *snapshot is misread for one start* and *snapshot is gone for good*, and `provision.TestALogThatIsMisreadAgainIsNotEmptied`.
