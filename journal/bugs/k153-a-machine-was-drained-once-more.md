# K153. A machine that had joined again was drained once more

**Found by** a model that read the code, and then staged in a test.

**Cause.** Every machine passes on the edit that takes one without shards out of the cluster file. A copy that came late met the new machine of that name, or a drain that had been called off.

**Fix.** The list notes the first host to pass that edit on. While that one lives, only its own can be a new edit.

**Cost.** A new member in the list. A second removal waits until it reaches that host's file, or for `mayfly drain`. If that host has died, a late copy still counts, since a new edit looks the same.

**Test.** `members.TestALateEditDrainsNoMachineThatHasJoinedAgain`.
