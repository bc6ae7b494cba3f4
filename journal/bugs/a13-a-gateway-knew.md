# A13. A machine with only a gateway outlived every witness, and was not one

**Showed.** An earlier check reverted three seeds to a time when the other two were already away, beside a gateway's machine that stayed up. 273 of 699 holds were lost,
and 892 of 1,361 when the other two were replaced as well.

**Found by** the first search of `52f117e`, which named the gap.

**Cause.** Only the seeds and the keepers' machines were told how far the shards had come.

**Fix.** So are the machines with a gateway. A dead one is not waited for.

**Cost.** Each shard makes one more call a second for each such machine, and each syncs a small file once a second. We have not measured that on a large cluster.
A second restore of one backup must not leave such a machine out, or the routes wait.

**Test.** `progress.TestAFrontMachineIsAWitnessOfEveryShard` and `e2e.TestAGatewayThatStaysUpKnowsThatTheSeedsAreBehind`.
