# O7. A machine with very many workers for its cores takes over five seconds to restart

**Showed.** With 705 workers on three cores, the last route wrote 9.6 and 10.6 s after a restart of everything.

**Cause.** The cores are full throughout. The servers take a second or two, and three cores then start at most about 200 workers a second. Every record is suspect, so a route needs all five workers, a rejoin and an election.

**Fix.** None. We cut the mail and the polls that were wasted meanwhile ([O5](o5-copies.md), [O6](o6-surveys-and-searches.md)). Starting the workers is itself most of the five seconds, and refusing such
clusters would refuse many that otherwise work. Shared workers have far fewer processes to start.

**Cost.** Delay only.

**Test.** `sim.TestABusyMachineRestartsInTime`, which is expected to fail.
