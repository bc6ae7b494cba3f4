# TT5. Lost datagrams held up every census

**Found by** a model tester, on real processes. When 14 machines lost 30% of their datagrams, a recovery took 6 s, where it had taken 1.8 before [the census](../decisions/census.md).

**Cause.** A census waits for every machine, and asked again only after 20 and 80 ms. A shard did so after 100 or more.

**Fix.** Once any machine has answered, the rest are asked again after 5 ms, and that doubles. A shard asks again after 40. That recovery took 3.6 s.

**Cost.** More datagrams on a slow network. And loss still costs more than it used to: a median hold took 38 ms with 10% lost and 185 with 30%, against 11 and 27.

**Test.** `progress.TestASummonsIsRepeatedOftenOnceAnotherMachineHasAnswered`.
