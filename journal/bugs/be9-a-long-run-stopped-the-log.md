# BE5, BE9. Calls for the log timed out on what it leaves out

**Showed.** A long poll of 10 s got 504 from a healthy route while legs were being refused there (BE5). A busy gateway answered 504 for ever at a run of 42,000 refused legs (BE9).

**Found by** a model tester, on real processes.

**Cause.** After each decision that was left out, a poll read the history again, as if it had never seen the end, and its time for that ended before its wait did. A call that found no entry in time forgot how far it had come.

**Fix.** A call remembers that it has seen the end, and from then on only waits. One that runs out of time says `next` in its refusal, and the gateway remembers the stretch for a caller that only repeats its call.
A call also ends at the index that its first page named, so that it need not outrun the writes.

**Cost.** A busy gateway still answers 504 about once for each 20 MB of such a run, since an empty page would say that the log ends. The clients pass those without an error.

**Test.** `gateway.TestALongPollOutlastsWhatIsLeftOut` and `gateway.TestEachCallGetsFurtherIntoALongRunThatIsLeftOut`.
