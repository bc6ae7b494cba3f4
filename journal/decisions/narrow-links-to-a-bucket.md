# A shard on a narrow link to its bucket

Requests were timed whole, and bounded only by their number. On 100 Mbit/s, a restart never ended ([BG6](../bugs/bg6-a-restart-never-ended-on-a-narrow-link.md)), and a pause filled the link for good ([BG3](../bugs/bg3-a-pause-filled-a-narrow-link-for-good.md)).
The figures are of the testers' scripts, with versitygw on a busy machine, and of one run each.

| a restart of 300 routes, with 520 MB in the bucket | first booking |
|---|---|
| as it was | none in 151 s |
| requests timed by their progress, and 32 MB under way for each job | after about 140 s |
| the same timing, and lanes | after 24 s, and 269 MB: what the link needs |

We first thought that progress would do. The shards did open, but their leases then lapsed again and again. As far as the logs show, the collector's transfers and the workers' reads crowded out the slots, and each read was given up and asked for again.
So a lane halves its bytes whenever a transfer takes over 750 ms, and grows while others wait. It serves the latest caller first: in order of arrival, an overload serves only those who have left.
Reads of values, blobs and chores each have a lane, so that no customer waits behind a pack of 8 MB.

| for the slots | verdict |
|---|---|
| A fixed bound on their bytes | Not built. It is either too much for 100 Mbit/s, or ends the overlap on a wide link under load. |
| One slot after a timeout | Not built. Once requests are timed by progress, a full link gives no timeout. |
| An allowance that grows only while it binds, and collapses at one slow PUT | Chosen. 300 holds a second in the 10 s after the pause, and then the 200 that were offered. |

A PUT's progress is that of its writes to the socket. Linux would take megabytes at once, so `TCP_NOTSENT_LOWAT` keeps that to 128 KB.
With few requests under way, a pool of dead connections would be tried one at a time. So a request that stalls closes the idle ones.
