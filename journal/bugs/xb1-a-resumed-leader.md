# XB1. A leader that was resumed from an image of its memory sold a seat twice

**Found by** a model tester, who put a real worker's memory and registers back with ptrace.

**Showed.** The resumed leader answered a stale read, and sold a seat again under the same index, with every disk whole. Through a gateway that knew better, it had all five records marked as lost instead.

**Cause.** The fence cannot tell a worker from its own earlier self, and Raft knows an entry only by its term and position. So followers took the new entry for a repeat,
proofs of reads compared only terms, and the shard took other bytes under old keys.

**Options.**

| option | why it won or lost |
|---|---|
| End a term whenever a connection to the mail ends | Unsound: a mailbox server on the same machine is resumed too, and its connections survive. |
| Claim again whenever the connection to the shard ends | The client drops a connection after 1.5 s of silence. So each stall of the store would cost every route a reload and an election. |
| The leader stores an entry before it sends it | Two store calls in a row, and the leader's own tail of 80 ms, in each write. |
| The store refuses other bytes under a log key | The earlier value may have been trimmed, or overtaken and never stored. It also lets a resumed node delete tables that the record needs. |
| Acknowledgments name their entry, and no more | The resumed leader commits nothing, but a follower that lagged takes its entries. That longer log then wins the next election. |
| **Appends, acknowledgments and votes name their entry; proofs say how far the log reached; a shard tells a returning process its last call** | Kept. |

**Fix.** Three parts, none of which needs a clock or a hypervisor:

- [Entries are known by a checksum too](../../internal/node/replica/fork.go). A leader that hears of an entry of its term which it lacks claims again.
- A proof of a read counts only once the leader has committed as far as its witnesses' logs reached. So a gateway's word no longer condemns sound records.
- A process that has made a bid has [a session](../../store/remote/session.go) with that shard. At each new connection it must remember the session's last call, or it ends. That also stops a resumed follower ([TA2](ta2-a-resumed-follower.md)), and clones.

**Cost.** Five bytes and a checksum for each append and acknowledgment, and one more round trip when a worker dials its shard again. The protocol changes, and no stored format does.

**Tests.** `sim.TestAResumedLeaderAnswersNoCall`, `sim.TestTheLongerBranchOfAForkedTermWinsNoElection`, `sim.TestALaterLeaderMendsTheOtherBranchOfAForkedTerm`, `remote.TestAResumedProcessWritesNothing` and `remote.TestOnlyOneOfTwoClonesWrites`.

**Left,** and fixed since: [XB7](xb7-a-rejoin-takes-the-wrong-branch.md).
