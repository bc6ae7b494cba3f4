# ST2. On Lambda, a restored cluster never deleted an unused object again

A model tester restored a table, and found 405 unused objects still there after nine lifetimes.

**Cause.** Shards name a bucket's owner after the table's first cluster. Functions looked for it under the present one, found no owner, and refused to sweep.

**Fix.** A function reads the first stamp too.

**Cost.** Two more reads as a function starts.

**Test.** `lambda.TestAFunctionOfARestoredClusterMaySweep`.
