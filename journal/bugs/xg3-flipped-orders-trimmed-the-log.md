# XG3. A flipped bit in a worker's orders deleted nine tenths of the log

**Found** by a model tester. The last digit of the retention became a space, and that worker came to lead. Entries were trimmed at 60 s of 300.

The cause, the fix, its cost and the tests are those of [XG2](xg2-flipped-orders-misplaced-a-record.md). They cover a group's floor and version too.
