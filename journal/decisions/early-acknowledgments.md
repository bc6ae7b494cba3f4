# Acknowledgments that travel while their census does (modelled, not built)

**Problem.** A follower's answer waits in its shard for the [census](steady-census.md), and only then goes to the follower, and by a letter to the leader. The store was done long before.

**The design.** The shard answers the follower as soon as it has stored the entry, with a tag. An early acknowledgment carries that to the leader. Once the answer would have left, the shard sends the leader a notice with the tag, and the leader counts the two together.
The ordinary answer and acknowledgment still follow, so a lost notice costs only the gain. Votes, claims and reads stay as they are.

## The model

[The patch](early-acknowledgments.patch) has it, as package `model/early`. It has two entries, a successor's claim, one resumption from a snapshot of the shard's memory, and messages that come however late and often.
It demands that the leader count only a write whose answer today's rule has let leave, and that the follower would store it again. That holds in all 115,226 states. Three entries did not end in 200 s.

| without this rule | what happens |
|---|---|
| The leader waits for the notice, and the notice for the round and for the save | The write is counted unwitnessed. |
| Tags are drawn | A fenced write's notice, from before the resumption, clears the same write when the old disk takes it. |
| **The tag is drawn with the store's verdict,** and not as the call comes | The same, for a call that was in the snapshot. |
| **A notice names each of its tags,** and stands for no earlier one | The same. So the cheap form, "all up to this number", is unsafe. |
| The follower remembers the write as confirmed before it acknowledges | No worker would store it again, if the disk then lost it. |

The two in bold were not in the design as it was first written down.

It leaves out the rest of Raft, and what a follower does that remembers a write which its shard then never confirms.

## Why it is not built

It would gain one round trip and two turns: a letter and the answer's way back, less the notice's. That is reasoned, at 4 to 10 ms of the 89 that a median write took on 66 real machines.

- A shard knows no leaders today. Each frame would have to name them, and the shard would need a way to every worker.
- Each frame would get two answers and two acknowledgments, and a notice for each leader's worker. On those machines a packet costs some 300 µs, and packets are what slows their network.
- It is a second way to commit, in the code that safety rests on.

It is worth building where round trips are long and packets cheap.
