# K133. After an outage of 20 s, some writes were undecided 20 s later (not traced)

**Found by** the work on [A400](a400-a-backlog-fills-the-link.md#what-is-left-a403), on four cores that two or three clusters shared. Every route was writing after 4 s.

**Cause.** Not traced. A backlog drains only by the capacity that new calls leave, and those cores had little. It may also have been [A403](a403-a-backlog-is-logged-at-once.md).

**Fix and test.** Only those of A403.
