# L40. A rejoin was up to 0.9 s late to see a term that it had asked for

**Showed.** In the simulator's seeds 1590096082102580 at `be4bfed` and 2343566878002411 at `567fdcf`. Each had a route of three, a rejoin, and a worker that got no mail from it.
That worker found the term in the store by itself, and stored it. The rejoin saw that only 0.8 s later, and a write had no answer after five seconds.

**Found by** a soak.

**Cause.** One of the fixes for [O12](o12-paused-workers.md) let a rejoin's reads back off to 0.9 s, since a worker says when it has come. But one that is there already says nothing when it stores a term.

**Fix.** Only a suspect is read so seldom. A trusted record is read every 0.3 s at the least, as before. Both seeds pass with that.

**Cost.** While the mail is down, a rejoin beside trusted records reads as much as it did before O12.

**Test.** `sim.TestARejoinSoonSeesATermThatWasStoredLate`.
