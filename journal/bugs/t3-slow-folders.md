# T3. With A2's fix, a shard that restarted never served while the witnesses' folders were slow

**Showed.** With syncs of 0.6 s on the data folders, each shard that restarted stayed out, and the third stopped every route. No shard logged why.

**Found by** the first search of `52f117e`, when it attacked its own trial fixes.

**Cause.** A new run had to be saved within a second, and each repeat asked for another save.

**Fix.** A run that is saved is not saved again. A shard logs when its lease lapses and why, and when it holds again, and `mayfly status` shows the same.

**Cost.** None.

**Test.** `progress.TestARunThatIsSavedIsNotSavedAgain` and `shard.TestALeaseIsLoggedWhenItLapsesAndWhenItIsBack`.
