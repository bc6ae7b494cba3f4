# A33. With the lease, a power cut beside a dead keeper's machine took over five seconds

**Showed.** Three such cuts took 5.9, 5.1 and 4.6 s, where the program from before [A2](a2-lease.md) took 3.2 to 3.4 s beside it.

**Found by:** not recorded.

**Cause.** Each try to have a disk judged waited a second for the dead machine, and so did the first count.

**Fix.** A machine whose last call timed out is given a tenth of a second, once the rest have answered. Its call runs on, so it is waited for again as soon as it has answered once.
The cuts then took 4.6, 4.2 and 4.3 s. Five shards that are killed beside a dead machine are back in 0.8 s, in place of 2.7.

**Cost.** A witness that comes back, and takes over a tenth of a second to answer, is heard one round later.

**Test.** `progress.TestADeadWitnessIsWaitedForOnlyOnce`.
