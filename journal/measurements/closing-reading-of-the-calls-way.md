# A closing reading of a call's way

A model tester that wrote none of the code read the verdict for low disks, the timers of a woken route, the pace of refusals after a flood, and [the staggered turns](../decisions/staggered-turns.md).
It found [WG1](../bugs/wg1-low-disks-were-blamed-for-any-refusal.md) and [WG2](../bugs/wg2-a-longer-grid-took-in-the-keepers.md), and no loss or wrong answer. All ran on a crowded machine. *Old* is `db4b112a`, just before the staggered turns.

**One recovery took 5.5 s, against the promise of 5, and its cause was not traced.** `mayfly chaos --routes 100 --rate 3000 --past 0 --http 2 --outage 3s --pause 5s --seed 268983990462932` shared three cores with its generator.
Those were full: in that run, one try in a hundred was sent 309 ms late. Eight of the eleven runs were pairs, side by side. Until every route wrote again, in ms:

| after | old | new |
|---|---|---|
| `mayhem` | 44, 49, 141, 191, 244, 339, 876, 924, 1,025, 1,872, 1,876 | 21, 141, 207, 207, 258, 292, 363, 380, 899, 1,602, 4,365, **5,491** |
| `kill-mailboxes` | 1,671, 1,673, 2,458 | 1,721, 1,764, 1,891, 2,977 |
| `kill-gateways` | 1,023, 1,255, 1,417 | 702, 739, 1,590, 3,753 |

The medians are alike, but the two worst are the new code's. Its generator was also the later one in all four pairs (118, 40, 63 and 20 ms, for 78, 32, 27 and 5). So it may take more of cores that are full. That was not measured.

| question | trial | outcome |
|---|---|---|
| Does a write that is refused for room take effect? | Three to five of five disks went low seven times, beside kills, sleep and workers of 30 s. | None of 6,590 refused appends without a key did, nor any of 1,828 holds. It may, as the manual says of any 429. Of 10,533 saved appends, none was lost or doubled. All 400 deletions succeeded. |
| Is one refused when there is room? | The same | For up to 1.9 s after room was made. Each refusal took 0.11 s at most. |
| Do the staggered turns slow the way back from a flood? | Three pairs, side by side: one core, 2,500 writes a second, and 15,000 for 15 s. A patched generator skipped the climb. | Old: normal after 4, 1 and 1 s, and 5,973, 5,567 and 5,147 decided. New: 1, 5 and 1† s, and 6,862, 6,127 and 5,498†. |
| Does anything spin? | 100 idle routes, before and after 7,000 writes a second | 0.1 cores each time, old and new. |
| Do the promises hold on fifteen machines? | 14 faults with sleep, moves and a restore: dead and paused mailbox servers and gateways, overloads, a thin link, a power cut and old disks | They held, and every route wrote again within 2.5 s. |

That last trial ran twice. The first could not judge the new calls, and so failed. Its retention of 30 s was shorter than its thin link's 36 s, so one reader of a log fell behind, and rightly got 410. The second had a retention of 90 s.

**The builders' changes to tests** are as strict as before, or more.

- `TestATimerWakesItsRoute` keeps its bounds, in 30 seeds for 2.
- `TestLoggedTimeThatIsAheadRunsOnAcrossSleep` keeps its bounds in both old cases, and now fails if a route on several machines sleeps with holds. Only its new case, with a cut, allows 10 s more, which the manual now states.
- `mayhem`'s clock can only start earlier than it did. Its two cases in the package passed ten runs of ten, and the slowest recovery took 1.3 s.
- The new tests of the simulator pass under `-race`.

**Not tried:** real clocks that disagree, more than sixteen machines, the peak, TLS, and a flood by HTTP/1.1. By reading, a wrong clock only shifts a process's turns within the grid, and no nap lasts over two grids.
