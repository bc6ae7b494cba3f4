# PR7. A bit that flipped in a key spoilt a record for good

**Found** by a model tester, who had one machine flip bits in its packets for 40 s. Some nodes then gave up their records 20 times a second for ever, and the next full stop stopped their routes. Workers also panicked.

**Cause.** A shard stored a value under a damaged key, which sorted after every real one, and so always passed for the newest. An abandonment only adds a value. And a write that the shard found invalid was taken for a bug of the worker's.

**Fix.**

- Such calls no longer reach the store: see [XG1](xg1-a-flipped-count-shortened-a-record.md).
- The write that abandons a record also deletes the keys that no later value can outdo, if their seals do not open. That mends the records that are spoilt already. It must be one write: had the key gone first, the record would have passed for whole without its newest value.
- A write that is refused as invalid is logged, and counts as failed.

The tester's script was also run with the fault under `6a125c19`, whose nodes gave up their records 5,126 times, and the restart under the new program. Every route then wrote within 3.4 s, and no hold was missing.

**Cost.** None.

**Tests.** `wal.TestOneAbandonmentEndsAnyDamageToAKey`, with the guard `abandonment-deletes-stray-keys`, and `record.TestAWriteThatIsRefusedAsInvalidIsRepeated`.
