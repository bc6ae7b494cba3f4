# CB3. A reboot put off `Stream-Expires-At` (open)

**Showed.** A single machine was off while the date passed. The stream was then read and appended to, for as long as the machine had been off.

**Found by** a model tester, on real processes.

**Cause.** The date was treated as a lease's deadline, which a leap of the clock that nothing confirms puts off.

**A fix was undone (CG1).** It let the logged time alone end such a stream. Another model tester then ran a single machine for 5 s with its clock 30 days ahead. All 16 streams that were dated a week off were gone for good.
The logged time never falls, so with the clock right again, new streams with tomorrow's date got 201 and then 404. To lose confirmed appends is worse than to serve them late, and nothing tells a reboot from a wrong clock.

**Test.** `streams.TestALeapThatNothingConfirmsPutsOffADate` is expected to fail.
