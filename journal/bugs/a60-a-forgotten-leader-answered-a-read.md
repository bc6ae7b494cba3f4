# A60. A leader that slept through an accepted loss answered a stale read

**Showed.** In the simulator, in the case of [A25](a25-only-a-paused-leader-knows-the-term.md) and with its fix in. A sailing was opened after the acceptance. The paused leader woke, its reads were quicker than
its writes, and it answered that there was no such sailing. In the usual terms, which an acceptance goes above, it did not.

**Found by:** not recorded.

**Cause.** A read is proved by a majority of trusted records that show no later term. The route had gone on in a far *earlier* term, so all five did.

**Fix.** A record that is over 1,000 terms behind the leader proves nothing. A rightful leader's voters have all stored its term.

That left a route that comes within 1,000 terms of the zombie's, which the eras of A25 have closed. The rule stays for a loss that an older program accepts.

**Cost.** A node that has missed a rightful leap counts towards reads only once it has stored the term.

**Test.** The stories *forgotten leader is asked for a read* and *acceptance begins no era before a read*.

**Since [successions](../decisions/successions.md).** The forgotten leader reads its own group's records, which are closed or suspect, and neither kind proves a read.
