# K152. An edit of a setting that came late counted, though it had been undone

**Found by** a model that read the code, and then staged in a test.

**Showed.** `trust-disks-after` was turned on and off again in four seeds' files. The first edit then reached the fifth, and the cluster trusted disks again. So with `move-after` and `idle-after`.

**Cause.** One file's edit [counts](../decisions/settings-without-ranks.md) if it starts from the cluster's value, and that was so again.

**Fix.** The list notes the values that each machine has sat out. Its edit to one of those is only a vote.

**Cost.** A new member in the list. If an operator does mean that edit, it counts once it reaches a machine that had not missed it, or most of them.

**Test.** `members.TestAnEditThatComesAfterItWasUndoneChangesNoSetting`.
