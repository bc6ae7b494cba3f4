# A403. After an outage of the store, routes waited behind their crew's backlog

**Found by** the work on [A400](a400-a-backlog-fills-the-link.md#what-is-left-a403), which has the figures at the peak. In the simulator, twelve routes whose bookings take a quarter of a thin link lose every shard for 20 s. One was then silent for 14 s.

**Cause.** There were two, and the first hid the second.

- Each new leader logged its whole backlog at once. The links fell seconds behind, so nodes looked stalled, and their leaders handed over. Each successor began with a replay over the same links.
- Small transfers pass large ones under the bandwidth cap. A log was read in one large page, which waited for as long as the routes that were back had anything to write. One such read took 8 s, and its route's rejoin needed it.

**Fix.** A leader has [a window](../../internal/node/window.go) for what it has logged and not committed. That begins at its node's share of 0.3 s of the link, and doubles while it is too small, commits are prompt and the link has room.
And a log is [read in pages](../../internal/node/wal/read.go) of at most 70 ms of the link.

| trial | the longest silence, s | seeds |
|---|---|--:|
| none | 14.0 | 1 |
| a stalled leader stays while its link is full | 12.5 | 1 |
| one entry at a time, while the link is full | 10.8 | 1 |
| always one entry at a time, which would slow every busy route | 3.0 | 1 |
| a window that widens whatever the link's room | 3.7 to 5.3 | 6 |
| the window as it is kept | 9.8 to 11.2 | 6 |
| that, and the newest writes go first | 9.9 to 11.9 | 6 |
| the first window, and short pages | 3.2 to 4.7 | 8 |
| **the window as it is kept, and short pages** | **2.8 to 3.5** | 8 |

**A wrong guess** was that the leaders were serving calls whose callers had gone. A count of commits by route showed ten routes writing after 3 s, and two with no leader.

**Cost.** A burst on one route of a crowded worker takes a few more round trips: with 667 nodes, the window begins at 27 kB. The peak has not been run again.

**Test.** `sim.TestACrewComesBackInTimeFromALongOutageOnABusyLink`.
