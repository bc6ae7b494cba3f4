# K135. A gateway whose links to the mail drop packets is slow to get its first answer (not fixed)

**Found by** the work on [A130](a130-only-the-keeper-hears-the-workers.md), on busy cores. The gateway shared no mailbox server with a route's workers, and its first answer took over 5 s.

**Cause.** Two waits come in a row. The mail must give up the silent connections, and only then can the keeper relay the call.

**Fix.** None has been tried. A gateway could call a keeper over HTTP, which would mend [M7](m7-deaf-on-a-lane.md) too. That is a second way for every call, with tokens and limits of its own.

**Test.** None.
