# O2. The backlog of an outage was refused over and over

**Showed.** 400 routes on four cores carried 4,500 writes a second at a median of 20 ms, and all their processes were stopped for 4 s. In two runs of two, about 3,000 a second were decided from then
until the load ended, 1.5 million tries or more were refused, and writes waited over 25 s. At 5,000 a second the same followed when other programs took the cores for 4 s, in three runs of three.

**Found by** the first search of `52f117e`.

**Cause.** The calls that an outage has held back come as a surge, so the gateway shed them. Under its quota few writes share an entry, and the retries of all the others cost most of a core.
So less was decided than arrived, and the backlog grew. With the shedding switched off, the same cluster decided 13,000 a second and was back to normal in 4 s.

**Fix.** A gap of over half a second between answers, in which calls waited, is an outage. For four times as long after it, no shedding begins. The backlog waits in the gateway, as far as that has room,
and is served in large batches. In the same run, twice, the median was back at 21 ms within 4 s, and about 100,000 tries or fewer were refused. We did not hold refusals back, as was suggested: they would take up their connections' streams.

That did nothing for the cores that were taken, since that overload is real while it lasts. So a shedding also ends when for two seconds the tries are three times the usual calls, and fewer than the usual are answered.
For 20 s none begins again, at the cluster or at a worker. Three runs of three were then back at their usual median 4 to 12 s after the cores were, with 280,000 to 770,000 tries refused. The generator shared the cores, and was late in every run.

A long queue has a level wait, which the limit would take for a slow store's, and then never shed a true overload. [G2](g2-refusals-on-a-slow-store.md)'s first fix did that in the model. So a wait now counts as a delay only if its calls were let in under the quota.

**Cost.** A true overload that begins just after an outage is queued, and not shed, for four times the outage's length, and 39 s at most. If the capacity has really fallen below the usual load,
and refused customers keep trying, calls are queued for 20 s in every 50. The room of 12,288 calls still bounds the queue.

**Test.** `gateway.TestTheBacklogOfAnOutageIsNotRefused` and `TestTheBacklogOfAnOverloadDrains`, with `TestOverloadIsShedAfterALullAndSoonAfterAnOutage` for the other side.

Later `collapse.sh` was run with and without the two rules. After cores that were taken, a burst that fits, killed mailbox servers and a stop of 4 s, both came back alike. Under four times a load of 1,800 writes a second,
neither rule came into play in two runs of two, and p99 stayed near 200 ms or below. Heavier bursts with retries stalled the generator itself: in those four pairs the rules did better once, worse once and alike twice, which ranks nothing.
