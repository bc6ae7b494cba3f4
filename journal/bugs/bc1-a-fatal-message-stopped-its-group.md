# BC1. One message that hung, or ended its process, stopped its group for good

**Found by** a model tester. One write sent one such message to its own group. About 130 workers died in 35 s, other writes got 504, and a restart did not help. A message to another group did the same whenever the two leaders met on one worker.

**Cause.** Only the group client that carries a message suspects it, and that lives in the sender's worker. [ZJ1's](zj1-a-reply-that-hung-stopped-its-route.md) notice came before an inherited letter was settled, and not before it was sent.

**Fix.** An inherited message that this worker might have to apply is sent only after its notice, which then covers its settlement too. A suspect's trial lasts until it is settled or put off.
A message may also wait through many leaders for a group that is down. So a leader that outlives one by 2 s logs a notice with the count 0, which acquits it.

**Cost.** After a change of leader, messages leave one commit later, and are settled one sooner. If two leaders in a row die within 2 s of a notice, its letters go one at a time. As for ZJ1, a snapshot forgets the count, and the message then ends three more workers.

**Tests.** `sim.TestAMessageThatHangsOrEndsItsOwnGroupsWorkerStopsNoCall` and `TestMessagesThatHaveOnlyWaitedAreNotTakenForFatal`, each with a guard.
