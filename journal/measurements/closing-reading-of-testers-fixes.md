# A closing reading of testers' fixes

A model tester that wrote none of the code read the fixes that other testers had made, at `2f08e488`.
It found [WH1](../bugs/wh1-a-copy-restored-in-place-missed-its-original.md), three more cases of K106, and [WH2](../bugs/wh2-the-debt-of-canvasses-overflowed.md).

## Restores (WE1 to WE3), on real processes

All ran on one host, with no load.

| tried | result |
|---|---|
| Folders and backups of 0.1.0, 0.2.0 and 0.3.0, of one machine and of five or six, and the series of the last two | Every booking, key, log and stream was as before. |
| For each release: a folder that it had restored and not started, one that it had started, and a backup of that | All nine opened, with the right seats held. |
| `kill -9` of a restored `up` after 10 to 400 ms, eight times, three of them before it had an ID | Each served at its next start, and kept any ID that it had. |
| `kill -9` of `mayfly restore`, three times in the middle and six before it had written | Run again, each finished and served. |
| The origin's position in the feed, given to a trial of its family | `reset`, and the trial's own bookings. |
| Two restores of one backup, started at once, six times | Exactly one served. |
| A refused `up`, started again | It was refused again. |
| A copy restored in place, under another `XDG_STATE_HOME` | Both held one seat: WH1. |
| Two restores under different `XDG_STATE_HOME`s; kin across an earlier release's restore | Both held one seat: K106. |

A search of the code found nothing but `group.Family` that takes part of a cluster's ID, and the catalog's ID is a hash of the whole. So two clusters of a family differ by 60 random bits wherever IDs are compared.
The new JSON members are optional and have samples. The page on formats lacked the folder `family-HEX`.

## Only read

| fix | judged |
|---|---|
| WA1 | Only a leg that had already ended is now written on a cancelled sailing, so no seat changes hands. No release has journeys, so no released log reaches that code. A log of an earlier build of 0.4.0 with such a detach would replay otherwise. |
| WA2 | The repeats end with the read. The callers that may deny a group wait for every shard, and repeat nothing. |
| WF1, WF2 | They change the pace and the choice of a chief, and not what clears a call. WH2. |
| WG1 | The reason goes only with a refusal, which is never logged. |
| QK3, QK4, QL1, QL2, QM1, QM2, QN1, QN3, QO2 | Nothing found in their changes. |

The W fixes remove no line of any test. The Q fixes changed a few, mostly for new names.
WE2's test holds the lock itself, so it would not notice a lock that is let go before the landmark is there. The race above covers that only by chance.

**Not tried.** A token or a database of one cluster against another of its family. A kill during a founding on several machines. Anything under load. The chart on Kubernetes.
