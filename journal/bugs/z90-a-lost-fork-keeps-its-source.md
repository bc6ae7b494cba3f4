# Z90. A stream whose fork was lost is never freed

**Showed.** A fork was made, and its group was put back to a time before that. Its source was then deleted. Three hours later the source's path was still taken.

**Found by** an independent tester, who read the code and then wrote the test. It has not been seen on real processes.

**Cause.** Only a claim in the fork's group led a gateway to unpin a source, and the claim was lost with the fork.

**Considered.** A pin could hold its fork's path, and go if that group has neither the claim nor the fork. But a fork of the lost fork reads the first source's bytes directly, and pins only its own source.
It would lose them. So the question must be whether *any* stream needs the source.

**Fix.** Each fork is listed, in its own group, as an [heir](../../internal/streams/heirs.go) of every stream that it inherits from. A source that keeps deleted or trimmed bytes is checked at once, and then hourly:
if no group has an heir or a claim, its pins go. That takes eight reads however many forks there are, and no clock. A lost fork's pin stays while other forks live, which costs nothing.
An accepted loss can be undone, so a group with a predecessor counts as having heirs, and so does one that is silent.

**Tests.** `streamapi.TestAForkThatIsLostLetsGoOfItsSource` and the four after it. They run the real machine and gateway logic, with no replication.
