# K163. A long cold scan fetched its tables twice

**Found by** the simulator. After [TI5](ti5-short-ttls-on-a-slow-store.md)'s fix had reshuffled it, seed 1049 of the errands had a read with no answer in 5 s. Its trace had 124 fetches of 64 tables, and every other round only fetched some again.

**Cause.** [XE5](xe5-small-reads-beside-large-values.md)'s fix. Once a try had added to its excerpt, the call dropped all the pieces that it had had before. Among them were those that its scan had read ahead, and those at which its other cursors stood. That takes 16 MiB that the call has passed, and a cache that has lost them.

**Fix.** The first scan of a try that misses [keeps its place](../../internal/node/lsm/hold.go).

**Cost.** Such a call keeps up to 8 MiB more.

**Test.** `rsm.TestAScanThatMakesAnExcerptFetchesEachTableOnce`.
