# BC6. A write was answered before its replies were saved

**Found by** model testers, as BC6, BH1 and BC7. With no fault, the list of journeys lacked one whose hold had just got 201, in 805 of 1,200 tries. Amid cut links it lacked one for 8.7 s.
After `journey_broken`, a read called the journey whole.

**Cause.** A leader answered a write once it had heard its messages' replies, and logged them afterwards. Until then the state was as if `Replied` had not run. The gateway hid that for a read by name and for `detach`, by polling, but for nothing else.

**Fix.** A write is answered once the settlements of its messages are committed, for every state machine: see [the decision](../decisions/answers-after-replies.md). The gateway no longer polls for a `detach`, whose retry could so wait for good after a revert.

**Cost.** One more commit in the time of each write that sends a message. No more is written, and no read waits.

**Tests.** The simulator's random seeds now demand it of every answer, and find it in their first with the guard `write-is-answered-once-its-replies-are-saved`. The model of journeys has it as a planted fault.
