# A34. With A2's fix, a lone machine's routes stop five seconds after its `up` hangs

**Showed.** In the check of the promises, on `6eed90e`. With `up` stopped by SIGSTOP, no route took a write for 15.3 s, and writes were back 0.8 s after it woke. At `52f117e` the longest gap was 0.3 s.
With one `up` of five machines stopped it is 0.3 s still.

**Cause.** A shard renews [its lease](a2-lease.md) through its own machine's `up`, which on a lone machine is also the only witness.

**Fix.** **None: it is open.** The lease stays, since to serve with no witness [lost writes](a14-a-frozen-up.md). A shard might call the other witnesses by itself, which would help five machines and not one. We have not tried that.

**Cost.** None.

**Test.** `e2e.TestALoneMachineServesWhileItsUpIsFrozen`, which is expected to fail.
