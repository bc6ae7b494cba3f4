# WG1. Low disks were blamed for any refusal of a write

**Found by** [a model tester](../measurements/closing-reading-of-the-calls-way.md). No release had this.

**Showed.** On low disks, 931 of 1,020 retries of saved writes were told that the disks were nearly full. They only had to wait for their answers to be fetched.
A deletion that waits for a fetch or a sweep got the same. So a gateway gave up at once on a stream's deletion or retry, which the manual says go on.

**Cause.** [WB2](wb2-an-append-to-low-disks-waited.md)'s verdict went by the state of the disks, and not by why the write was refused.

**Fix.** The draft says which writes it has refused to save room, and only those get that verdict.

**Test.** `sim.TestARefusalNamesLowDisksOnlyIfTheyAreItsCause`.
