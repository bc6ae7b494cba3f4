# K283. A slow seed passed for a hung one

**Showed** once, to a model tester, at a load of 300: a sweep panicked with "never ends its turn".

**Cause.** The sweep gave each seed five minutes of the machine's time, however many events it got through.

**Fix.** It panics only if no event has ended in 300 looks, a second apart. A run that never runs out of events already fails at `maxEvents`.

**Cost.** One atomic addition for each event.

**Test.** `sim.TestOnlyARunThatStandsStillHangs`.

**Not traced.** A backup's test once failed on a 502 from the tests' proxy of S3. Its output is lost, and we did not see it again.
