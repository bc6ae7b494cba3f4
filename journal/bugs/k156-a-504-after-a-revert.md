# K156. A write just after `predecessors revert` got a 504

**Found by** a model's run with `--idle-after`, once. That run was not traced, but a test shows a cause that fits it.

**Cause.** A gateway reads the catalog once a second. The command could return sooner, and the next call then went to the group that had ended.

**Fix.** A revert or an accepted loss is answered no sooner than 1.5 s after the group has ended, as a deletion is.

**Cost.** That wait. A call that is made meanwhile, or through a gateway that is slower, still gets 504.

**Test.** `admin.TestGatewaysKnowASuccessorByTheTimeThatItsOrderIsAnswered`.
