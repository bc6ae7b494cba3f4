# CA1. A machine that returns after others have been replaced confirms no write (open)

**Found by** a model tester. One of six machines was off while three others died in turn, and were replaced and healed. It returned with its disk, and was listed as up. When one more machine died, its records were never rebuilt.

**Cause.** A disk names its old panel, and owes it one mark (`lookout.seatPanel`). Machines that have left are taken off that debt. Those that are only listed as dead are not, since they may return and be asked for a proof.

**Fix.** None has been tried. The debt protects the disk's records. A shard whose records no route counts on could give them up, and drop the debt as an empty disk does.

**Test.** `witness.TestAMachineThatReturnsAfterItsPanelWasReplacedConfirmsWrites` is expected to fail.
