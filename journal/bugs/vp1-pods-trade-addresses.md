# VP1. Pods that traded addresses never rejoined

**Showed.** Five named machines restarted on each other's addresses, and their names were 6 s late. Nothing was served 200 s later.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** Kept connections led to the wrong machine. Its refusals kept them in use, so nothing was dialled again. A mailbox server, a launcher and a keeper did not even refuse.

**Fix.** [Every link checks whom it has reached](../decisions/moving-machines.md), and keeps no connection to another. In the finder's script, routes write 1.9 s after the names are right.

**Test.** `httpjson.TestNoConnectionToAWrongServerIsKept` and `natsbox.TestAnotherMachinesServerIsNotUsed`.
