# Z90. A stream whose fork was lost is never freed

**Showed.** A fork was made, and its group was put back to a time before that. Its source was then deleted. Three hours later the source's path was still taken.

**Found by** an independent tester, who read the code and then wrote the test. It has not been seen on real processes.

**Cause.** Only a claim in the fork's group leads a gateway to unpin a source, and the claim was lost with the fork.

**Considered.** A pin could hold its fork's path. A gateway could then ask the fork's group for a claim or a fork with that token, and unpin if there is neither. A claim comes before its pin and
goes after it, so that would not race with a fork that is being made. But an accepted loss can be undone, and the fork would then come back without its inherited bytes. So a pin may go only once the fork's
group has no predecessor, which a gateway does not ask today. Keeping the bytes is the safer mistake.

**Test.** `streamapi.TestAForkThatIsLostLetsGoOfItsSource` is expected to fail.
