# K259. The chart's loss of two pods has long gaps on busy cores (open, as part of QO4)

**Showed.** `charttest.TestTwoPodsAndAVolumeAreLostAsTheLoadBegins` failed once with a gap of 7.4 s, just as other work began on its cores. A model tester had seen four such runs of twelve, on crowded cores.

**What was run.** The test has six pods with TLS, and a generator at 300 writes and 300 reads a second.

| cores for each cluster | runs | decided, writes a second | the longest gap, s |
|---|---|---|---|
| three | 3 pass | 312 to 319 | 1.9 to 2.5 |
| one | 3 fail | 45 and 88 in the two that reported | 12.4, 12.8 |
| one, with the generator on HTTP/2 | 3 fail | 139 to 217 | 4.3, 5.9, 25.4 |

**Cause.** It is an overload, and no wait in the recovery. With one core the cluster never decides what is offered, also long after the pods are back, and the generator is itself 2 to 5 s late. No answer was wrong.
Two things make it worse than it need be. Over HTTP/1.1 each waiting call has a TLS connection of its own, so the backlog brings handshakes (G10); without those the cluster decided more than twice as much. And in one sample `up` took more processor time than all the shards together, which is [QO4](qo4-many-machines-on-four-cores.md)'s work that grows with trouble.

**Fix.** None. The test and its limits are unchanged. CI runs it on sixteen cores that no other part uses.
