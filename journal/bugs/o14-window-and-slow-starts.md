# O14. After a storm, launches waited for the window although the cores were idle

**Showed.** In the keeper's test world, with a launcher's spread of cold starts and no limit on cores, every worker was killed. The table has the seconds until every route had a quorum of workers again.

| routes, launchers | a start takes | no window | [O12](o12-paused-workers.md)'s | with this fix |
|---|---|---|---|---|
| 2,000, 5 | the usual 200 ms | 0.6 | 1.6 | 1.2 |
| 2,000, 5 | `--cold-start 500ms` | 1.2 | 3.7 | 2.0 |
| 2,000, 5 | `--cold-start 1s` | 2.2 | **7.7** | 3.2 |
| 400, 3 | `--cold-start 1s` | 2.0 | **5.0** | 3.0 |
| 400, 3 | a second more, in the program | 1.6 | **5.2** | 3.8 |
| 400, 3 | 200 ms more, with a long tail | 0.8 | 3.3 | 2.1 |

In the last case, with 2,000 routes and one launcher, it took over 40 s. We did not run these on real processes.

**Found by:** not recorded.

**Cause.** The window began at 44 for each launcher, however big its machine and however long a start takes, and doubled once in each start. And a start counted as prompt only within a fixed time of the quickest,
so with a wide spread the window narrowed as often as it widened.

**Fix.** The window begins at a sixteenth of the workers if that is more, and is stretched by the cold start, or by the quickest start if that is longer. A start may take twice as long as the quickest and be prompt.

**Cost.** A machine that is short of cores is asked for somewhat more workers at once. A storm still takes longer than with no window, as the table shows. Since [O15](o15-window-for-the-dead.md) that holds only for workers that hang or are cut off.

**Test.** `keeper.TestSlowStartsDoNotKeepTheWindowShut`.
