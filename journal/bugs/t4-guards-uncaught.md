# T4. With O1's fix two guards were no longer caught

**Showed.** `make guards` found no check that missed "a failure is answered only after a commit", or "an heir applies only what is committed".

**Found by** the first search of `52f117e`, with `make guards` on its own trial fixes.

**Cause.** That fix had lengthened the election timeout by the square of the failed campaigns.

**Fix.** The square is gone. The timeout still stretches with the mail's round trip.

**Cost.** None that we found: [O1](o1-collapse.md)'s test passes without the square.

**Test.** `make guards`.
