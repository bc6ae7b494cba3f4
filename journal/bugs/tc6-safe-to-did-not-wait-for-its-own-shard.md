# TC6. `safe-to --wait` at a restarted machine did not wait for that machine's shard

**Found by** a model tester, on real processes. It said yes after 6 s, "even without" a shard that took 15 s to start.

**Cause.** Any shard that was silent for five seconds counted as dead, so a timeout granted.

**Fix.** One of several machines says no while a shard of its own does not work, unless that is a target or is being drained.

**Cost.** With a shard that is to stay down, the operator must ask at another machine. The answer says so.

**Test.** A case of `TestWhatIsSafeToTakeAway`, with a guard.
