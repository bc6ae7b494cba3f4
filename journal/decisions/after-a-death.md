# After a worker's death

A worker of the peak leads about 133 routes. When it died, they went without a write for 200 to 400 ms, and the routes of its four heirs were slow too.
[An earlier trace](../measurements/where-a-recovery-goes.md) had found the phases. A new one showed that two thirds of the slow writes were those of other routes, behind turns of 25 to 40 ms.

| change | why |
|---|---|
| Replays run in [slices of 1.5 ms](../../internal/loop/background.go) after a turn's other work, the busiest route's first | Calls waited in one line with dozens of replays |
| [Looking ahead](../../internal/node/lookahead.go) waits until no replay can go on, and stops at commands that miss only what is on its way | It took as much processor as the replays |
| A crowded worker warms no cache while it replays | Those reads took the link and the core |
| The first in line opens its state as it campaigns | The election's three store calls hide the three of the fetches |
| A new leader tells all who lately called its worker | A gateway that had not asked called the dead worker, and searched 100 ms later |
| A term's first entries go behind its probe | The first writes waited for two rounds of the store |
| One unanswered probe of a silent worker has all its followers probe it | Searches are paced, and a quiet route began its own 400 ms only at its first call |
| A newcomer leaves the election to a survivor that has asked for its vote | Its link is full of logs, and its fetches took up to 800 ms |
