# How many routes a machine accepts

**Problem.** `up --routes 20000 --nodes-per-worker 667` needs 155 workers, so it passed the limit of 260 a core, and never became ready.
On three cores the workers alone took two, no route served after the first 15 s, and the keeper had grown to 1.6 GB after two minutes.

These are single runs on three cores of a shared Intel Xeon VM, with the default store delays and no traffic:

| routes | nodes a worker | ready after | after a restart |
|--:|--:|--:|--:|
| 4,500 | 667 | 21 s | 22 s |
| 6,000 | 667 | 20 s | 24 s |
| 9,000 | 667 | about 70 s, at `cb00b65` | not run |
| 20,000 | 667 | not in 120 s, at `cb00b65` | |
| 4,450 | 100 | 24 s | 23 s |
| 2,670 | 30 | 24 s | 13 s |
| 4,500 | 30 | not in 100 s | |

**A wrong guess** was a second, separate limit of 10,000 nodes a core. The last row is within both, and fails. The costs add up.

**Decision.** Forty further nodes on a worker count as one more worker. That also fits memory: 30,000 nodes took 2.7 GB, where the estimate gives 3.2.
On three cores it allows 5,857 routes at 667 nodes a worker, 4,460 at 100 and 2,695 at 30. The rows for 4,450 and 2,670 were run to test it.
`up` refuses more at once, and so does `PUT /v1/routes/{route}`. A `--max-workers` that is given overrules the estimate, as before.

Making nodes cheaper would only move the limit, so the refusal is needed in any case.

**Reasoned, and not run.** A lone machine gets a keeper for every 6,000 routes, since an idle keeper of that many took 0.3 cores, and its core is one loop.
With a cluster file, each machine with a launcher checks an even share of the nodes.

**Checked again** after shared workers became the default. On two cores, 20,000 routes are refused within 30 ms at 1, 667 and 2,000 nodes a worker, and at `auto`. So are 100,000 in a cluster file with five launchers.
There only the machines with launchers refuse. One without knows nothing of their size, and waits for the seeds.
