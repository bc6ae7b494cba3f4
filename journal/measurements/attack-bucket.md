# An independent check of the store in a bucket

A model tester who had not written the store attacked it on real processes, against versitygw, behind a proxy that could meddle with each request.

**No answer was wrong, and no acknowledged write was lost.** It found [QN1](../bugs/qn1-a-shard-came-back-late-from-a-rival.md), [QN2](../bugs/qn2-damage-in-a-bucket-stopped-a-machine.md) and [QN3](../bugs/qn3-one-lost-answer-stalled-a-takeover.md), and traced [QH2](../bugs/qh2-a-crowded-restart-on-a-bucket-is-late.md).
