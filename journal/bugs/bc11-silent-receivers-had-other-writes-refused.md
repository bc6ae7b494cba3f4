# BC11. Silent receivers had writes to healthy ones refused

**Found by** a model tester. About 130 writes of 127 KiB waited for two routes that were down. Of 100 writes that sent only to a healthy route, 90 got 429.

**Cause.** All held writes shared one limit of 16 MiB and 4,096 writes.

**Fix.** A write that waits for its own replies lets go of its command. Beyond those limits, a write is still taken for a group that owes fewer than 64 replies, up to 6,144 held writes in all.

**Cost.** One copy of each such write's header.

**Tests.** `sim.TestLargeWritesThatWaitForASilentRouteHaveNoOtherRefused`, with a guard, and `TestManyWritesThatWaitForASilentRouteHaveNoOtherRefused`.
