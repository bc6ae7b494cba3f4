# CA3. A wrong clock under a gateway failed appends

**Showed.** With its clock two minutes behind, a gateway answered 503 to its first write to each group of streams. One that was set 40 days forward answered 500.

**Found by** a model tester, on real processes.

**Cause.** A gateway dates its commands' IDs by its own clock, and learnt the difference only from a refusal, which it passed on.

**Fix.** It first sends a command that does no harm, when it starts and whenever its clock has been set. To send the refused one again would be wrong: an earlier copy may have taken effect, before the group's time leapt.

**Cost.** One more commit before a gateway's first write to each group. A leap of the group's own time still fails one write.

**Test.** `streamapi.TestAWrongClockUnderAGatewayFailsNoAppend`. Only the tester's script sets a running gateway's clock.
