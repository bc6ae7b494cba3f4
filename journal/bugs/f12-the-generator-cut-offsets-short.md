# F12. After its fix, the load generator cut offsets short

**Found by** CI. `TestPromisesHoldForStreams` said that "never a wrong answer" was broken: one place had two offsets, of 50 characters and of their first 33.

**Cause.** The cluster's answers were right, and the record of them was wrong. The generator copied each append's offset into an array as long as an empty stream's offset, 33 bytes. The fix of SM7 made the other offsets 50 long. Those of reads were kept whole, so the checker rightly saw the two disagree. It took no fault, only an append.

The first guess was that some answer to an append left out the stream's life. All of them go through one line, which puts it in.

**Fix.** The record has room for 64 bytes, and a length. An offset that is missing or does not fit fails the run, with a message that says so. The checker, the workload and the faults are unchanged.

A string would need no bound, but the records are kept free of pointers, since a run has millions.

**Cost.** A record takes 96 bytes of the generator's memory, in place of 64.

**Tests.** `TestAnAppendsOffsetIsRecordedAsItWasGiven`, `TestAnOffsetThatCannotBeRecordedFailsTheRun`. Neither needs a cluster.
