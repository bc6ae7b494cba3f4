# CB3. A reboot put off `Stream-Expires-At`

**Showed.** A single machine was off while the date passed. The stream was then read and appended to, for as long as the machine had been off.

**Found by** a model tester, on real processes.

**Cause.** The date was treated as a lease's deadline, which a leap of the clock that nothing confirms puts off.

**Fix.** Under version 4 of the machine, the logged time alone ends such a stream.

**Cost.** Nothing tells a reboot from a wrong clock. So a single machine that starts with its clock ahead now ends these streams early, and for good. The date is the client's own word, and the manual had promised it. The timer that frees the bytes is still put off.

**Test.** `streams.TestNoLeapPutsOffADate`.
