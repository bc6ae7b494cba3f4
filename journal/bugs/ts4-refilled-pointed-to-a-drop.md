# TS4. While a loss was being undone, `refilled` never passed, and pointed to `predecessors drop`

**Found by** a model tester, who followed the manual. That drop would have erased what was to be reverted to.

**Cause.** The manual named the wrong check. `refilled` says whether the disk that was taken out can go, and it cannot tell which of two disks has the better log of a predecessor.

**Fix.** The procedure now asks `safe-to stop` before each disk. The refusal says that the routes have caught up, and advises no drop.

**Cost.** None. The tester's script still exits with 1, since it asks `refilled`.

**Test.** None is new. The [fault test](../../internal/verify/chaos/successions.go) of a mistaken acceptance takes these very steps.
