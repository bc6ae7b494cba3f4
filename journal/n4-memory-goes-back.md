# N4. A machine's memory goes back, and those who know are out of reach

**Showed.** A, B and C commit writes while D and E are cut off. A is resumed from an earlier snapshot of its memory, and now reaches only D and E. Its shard answers with its old records,
so those three are a majority that lacks the writes.

**Found by** the first search of `52f117e`.

**Cause.** Take the history in which A was paused at the snapshot, and B and C then failed. A, D and E have the same memory and the same disks in both. In that one they are a healthy majority,
and must serve.

**Fix.** None is possible. If A reaches any machine that knows better, [it stops](a2-lease.md), so a machine with a keeper or a gateway on its side is as a rule enough.

If its clocks hide the pause, *reaching* a machine means that it [answers in time](a19-hidden-pause.md).

A second reader checked this. It assumes that the hypervisor says nothing.

**Where the hypervisor speaks,** it is fixed. Every server and worker [maps the vmclock device](../internal/base/vmclock/vmclock.go), compares its generation before each read or write of a socket on the write path, and exits if that has changed. `up` then restarts its servers, and forgets what it had seen at first hand.
That costs one read of memory a system call. A machine that is saved and resumed only once, which loses nothing, is restarted too, since its guest cannot know that.
The older vmgenid device is not used. Linux tells of it only by an event, some time after the guest runs again, so it would narrow the case and not close it.
`e2e.TestNoProcessActsOnceItsMachineHasBeenResumed` has a file in place of the device. No real snapshot has been tried. The layout is that of Linux's header. One copy of the specification has the flag at bit 7, where the header has 8.

**Test.** `progress.TestAMachineGoesBackWithItsMemory`, of which one half is expected to fail, as is the last case of `TestALookoutClearsNoCallOnceAMachineKnowsBetter`.
