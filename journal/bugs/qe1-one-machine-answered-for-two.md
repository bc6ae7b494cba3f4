# QE1. A machine that had taken another's address answered for it as a witness

**Showed.** Only in a test. A shard asked a witness by datagram, at the address that the name had last had. Another machine of the cluster had that address now, and its answer was counted as the first one's. So one disk could count twice among those that save a write, for as long as both ran.

**Found by** a model, while it checked every link for VP1.

**Cause.** An answer is matched to its machine by the question's number alone, and a name was looked up again only when nothing answered. A question by HTTP had the same hole.

**Fix.** A question is [sealed for one name](../decisions/moving-machines.md), and any other machine drops it. That costs no byte and no call. A silent name is looked up after one second, where it was ten.

**Test.** `datagram.TestAMachineAnswersNoQuestionForAnother` and `httpjson.TestAMachineTakesNoCallForAnother`, each with a guard.
