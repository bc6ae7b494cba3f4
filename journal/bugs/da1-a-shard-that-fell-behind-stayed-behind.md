# DA1. A shard that had fallen behind stayed behind

**Found by** a model developer, on [66 real machines](../measurements/sixty-six-machines.md) at the peak.

**Showed.** One shard's disk did 30 operations a second for 25 s. Four minutes after that it had still not caught up, through a restart and with no load at all.
Keepers replaced each of its three workers every few seconds, as one that `cannot reach a healthy shard`. A zone's cut then left three crews with no majority. After a power cut, 211 routes were down three minutes later, since their rejoins needed that shard's records.

**Cause.** A new worker asks for its 333 records within a second, and those of a shard that is behind are long. The shard read them all at once, and queued the answers.

- It sends 256 kB to a connection in a turn, and its turns grew with the queues that it copied. It served 1,500 reads a second on 1.8 cores, and sent 16 MB.
- A read that waited for 1.5 s timed out, and was made again. At 32 MB the shard closed the connection, and all was thrown away.
- The worker's probes waited in the same queue, while the keeper's had a connection of their own. So the keeper blamed the worker's machine, and its successor began again.

**Fix.** [Each connection's bulky reads wait in a line](../../internal/shard/pages.go), and are carried out only 4 MB ahead of its socket. Probes, votes and writes pass that line.
The caller does not time such a read out while others are being answered, for up to 10.5 s. One that nobody awaits any longer is not carried out.

| option | why not |
|---|---|
| Pace a worker's starts by what has loaded | Rejoins, moves and copies of tables read the same way, so each would need its own limit. |
| Refuse the reads that do not fit | A record of several pages is read again from its start, and would seldom get them all. |
| Have the keeper spare such a worker | The reads would go on timing out. |

The same fault on real machines, twice more, was over within seconds of its end.

**Cost.** A connection has at most 64 bulky reads in the store at once, and eight until the first has ended.

**Tests.** `shard.TestALongLineOfReadsGetsThroughANarrowLink`, in which no record came before the fix; `shard.TestReadsThatNobodyAwaitsAreNotCarriedOut`; `remote.TestBulkyReadsWaitWhileOthersAreAnswered`.
`shard.TestPausedCallerHoldsNothingForLong` now floods with reads that wait in no line, so that it still reaches the 32 MB.
