# Why a starved cluster did not start with TLS

## The problem

With one node a worker and few cores, a cluster with `--tls` started slowly or never. [We had guessed](manual.md) at the mailbox servers, since only they logged abandoned handshakes.

    taskset -c 0,1 bin/mayfly bench --machines 7 --front-machines 2 --routes 80 --nodes-per-worker 1 --max-workers 500 --rate 10 --past 0 --tls

That is 200 workers a core. Each worker needs five connections to shards, to rejoin, and two for mail. We counted the handshakes that servers began.

## The cause

Most were the shards', which log nothing. A worker gave a connection 1.5 s to be answered, handshake included, and then dialled again. A shard shares the cores with hundreds of workers,
so its queue of handshakes grew past that. It then spent its share on clients that had left. In the clear, the same rule costs only an `accept`.

| change | ready after | handshakes at shards | at mailbox servers |
|---|---|---|---|
| no TLS | 8.5, 9.4 s | | |
| TLS, before | not in 60 s, twice | 22,568 and 19,857 | 4,950 and 4,430 |
| a new TLS connection to a shard is kept for 10 s, while its calls time out as usual | 27.5, 34.2 s | 2,927 and 4,165 | 1,918 and 2,598 |
| likewise for mail, and the servers wait as long (`3f057301`) | 24.2 s, and once not in 45 s, under a profiler | 2,580 and 7,960 | 1,039 and 2,466 |
| that, with workers at a niceness of 10 | 26.0, 41.3 s | 2,900 and 3,986 | 1,142 and 2,262 |
| without the niceness, after frames and the circle | 19.4, 22.4 s (7.1, 7.6 s with no TLS) | 2,123 and 2,294 | 913 and 1,212 |

The last row is near the 2,025 and 810 that are needed, so what remains is the price of the handshakes. At 50 routes this host never collapsed, and the change made no difference: 9.2 and 10.5 s before, 9.5 and 12.0 s after.

## What it costs, and what we left

If a link is cut just after a TLS connection was accepted, it is dialled again after 10 s, where it was 1.5 or 3. A connection that has been answered once is given up as soon as before.

Dropping the post-quantum key exchange would save about a fifth of a handshake, by the profile, but weakens the link. Session tickets do not help a process that has just started.
Shared workers, which are now the default, avoid the case: those 80 routes then need 45 workers at most.
