# QO4. On too few cores, 160 machines stop serving (fixed in part)

**Found by** a model tester, with `mayfly bench --machines 160 --routes 50 --nodes-per-worker 5 --rate 300 --past 0 --follow=false --phases steady`, on four cores that other work shared.

**Showed.** All runs are invalid, and each pair ran side by side.

| writes a second | before censuses overlapped | after |
|---|---|---|
| 100, on 20 routes | write p50 137 and 67 ms; `up` took 1.8 and 1.6 cores | 277 and 128 ms; 2.1 and 1.8 cores |
| 300 | One run served, at a p50 of 811 ms. One stopped after 15 s | Two stopped within 15 s, one of them with no pair. A third was not ready in 75 s |

None that stopped served again before it was ended, up to 45 s later. The runs that were checked had no wrong answer.

**Cause.** Shards left a chief that was late, and each further chief asked every machine: 35 did in one stop. The chief paced itself by the median machine, which stays quick on full cores. And repeats had whole sections asked twice.

**Fix.** Shards keep their chief in an overload, and all ask less: [the journal](../decisions/pacing-censuses.md) has the trace and the figures. At 300 writes a second, four runs of four then served, with gaps of up to 8 s.

**It still stayed down** after 60 busy loops had shared the cores for 12 s, and later did not start at all. A second model tester found that new connections multiplied, and that the seeds starved.

**Second cause.** A late answer brought a new connection and its proof, a repeat, a call, another chief and another canvass.

**Second fix.** Late calls keep their connections, routine callers wait for them, and one slack spaces every round: [the journal](../decisions/one-budget.md) has the counts, the runs and the price.

**Still open.** After a burst of writes every route serves in about a second. After the busy loops it took 5.5, 8.2 and 13.7 s, and twice over 30 s while the host itself was slow. A start takes 35 to 60 s. No test shows that, since it is the processors' time.

**Tried first.** The same command ran for 15 s, with up to four builds side by side on four cores each, which it keeps full. These are write p50s in ms, all invalid. The row in bold was kept until the cause was found.

| build | runs |
|---|---|
| `52f8961b` | 635, 164, 222 |
| today's code with that commit's `rollback` | 285, 212, 422, 299, 279 |
| overlapping rounds, as found | stopped, 496, stopped |
| **no overlap while the median machine takes 10 ms, and petitions two round trips apart** | stopped, 303, 422 |
| that, with canvasses that do not overlap | 332 |
| that, with a pause by the quickest section's time too | 799, stopped |
| that, with petitions spread over the time that one takes | 709 and then stopped, 569 |

**Tests.** `rollback.TestAnOverloadBringsFewerQuestionsAndEndsWithItsCause` and `TestShardsAskLessOfEveryKindInAnOverload`. For the second fix, `rollback.TestLateAnswersBringFewQuestionsAndCalls` counts 1,200 questions a second where there were 10,700 and 144 calls.
Also [`httpjson`'s](../../internal/base/httpjson/late_test.go), `shard.TestACallerGoesOnWaitingOnlyForWitnessesThatAreSlow` and `natsbox.TestServersThatAreLateTogetherKeepTheirConnections`.

**Three parts of the second fix have since been undone or narrowed,** for DA2, DB1 and DB2, and DD4. After that, 160 machines on four cores were not ready in 60 s, in one run. The bursts have not been run again.
