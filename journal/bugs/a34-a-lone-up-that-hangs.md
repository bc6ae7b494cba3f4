# A34. With A2's fix, a lone machine's routes stopped five seconds after its `up` hung

**Showed.** In the check of the promises, on `6eed90e`. With `up` stopped by SIGSTOP, no route took a write for 15.3 s, and writes were back 0.8 s after it woke. At `52f117e` the longest gap was 0.3 s.

**Found by** the independent check of the promises.

**Cause.** A shard renewed [its lease](a2-lease.md) only through its own machine's `up`, which on a lone machine also wrote the only witness's file.

**Fix.** The witness is the data folder, and not the process. A lone machine's `up` names that folder in its answer to each count. If it then leaves one unanswered for 1.5 s,
the shard saves the count in `progress.store-N` beside `progress`. There is no other machine to tell, so no work goes [unwitnessed](a14-a-frozen-up.md).
`up` reads those notes when it starts and before it judges a disk, and removes each once it has saved a later count.

On several machines, a shard must also tell the others, which is [A38](a38-three-ups-that-hang.md).

**Cost.** A new file, which an older program ignores. While `up` hangs, a count takes 1.5 s. A shard that dies meanwhile is not restarted, as before.

**Test.** `e2e.TestALoneMachineServesWhileItsUpIsFrozen`, which was expected to fail, and no longer looks for the lapse in the log. In `progress`: `TestAShardNotesItsCountsWhileItsOnlyWitnessHangs`,
`TestAShardWhoseUpHangsAnswersOnlyWhileItCanSave` and `TestOnlyALoneMachinesShardDoesWithoutAnyUp`.
