# A19. A machine whose memory and clocks go back keeps its lease for a second

**Showed.** By reading, and in a test. It is resumed from a snapshot of its memory, and its clocks hide the pause. Its shard answers with old records until its next count is refused, up to a second later.
To do harm, two other records of a route must lack the same writes, and those that have them must be out of the route's reach within that second.

**Cause.** A lease is measured by the machine's own clocks.

**Fix.** None yet.

**Test.** `progress.TestAMachineGoesBackWithItsMemoryAndItsClocks`, which is expected to fail.
