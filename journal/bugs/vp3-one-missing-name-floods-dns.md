# VP3. One missing name flooded the name servers

**Showed.** With one pod of five deleted, under Kubernetes' search list, ten questions a second became 1,000 to 2,000.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** Every link of every process is dialled again up to five times a second, and each try had a lookup of its own.

**Fix.** A process shares each lookup for an eighth of the time that its answer has been the same, from 0.1 s to 2 s. The finder's script counts 181 questions a second. A machine that has long been away is found up to 2 s later.

**Test.** `resolve.TestAMissingNameIsSeldomAskedForAndSoonFound`.
