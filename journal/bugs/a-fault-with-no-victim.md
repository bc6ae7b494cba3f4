# A fault was skipped if its one look at the routes fell in an election

**Showed.** The chaos test `the_operator` once skipped `run-a-copy` with "there is no such process".

**Cause.** That fault ends by killing the leaders of a quarter of the routes, which in this test is one route. It looked once, and had nobody to kill if that route showed no leader.
Just before, it pauses each shard, starts a second cluster and kills all of that one's workers, so an election is likelier then. With four such tests on four busy cores, 2 of 144 looks at that point showed a route with no leader. With one test, none of 36 did.
The skip itself was not seen again. It is the only signal in that fault whose list of processes can be empty.

**Fix.** A fault that finds no victim looks again, for as long as a leader is promised to take. One that finds a victim at once draws and waits as before, and a skip still fails the test.

**Test.** `chaos.TestAFaultFindsALeaderThoughItsFirstLookFallsInAnElection`.
