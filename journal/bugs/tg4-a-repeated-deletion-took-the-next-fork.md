# TG4. A repeated deletion with If-Match took the next fork at its path

**Found by** a model tester, on real processes. It got 204 in place of 412.

**Cause.** A deletion took the source's offset, as an append does. That fits every fork that is made there.

**Fix.** It takes only the stream's own.

**Cost.** The first deletion by a source's offset gets 412 too. That trips the setup of the tester's script. With the fork's own offset there, and the repeat as it was, the script passes.

**Test.** `TestADeletionTakesNoOffsetOfTheSource`.
