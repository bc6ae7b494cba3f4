# O7. A machine with very many workers for its cores takes over five seconds to restart

**Showed.** With 705 workers on three cores, the last route wrote 7.0 and 8.2 s after a restart of everything, and 4.9 and 6.8 s after one of the shards alone. With 505 workers a restart of everything took 5.1 and 5.5 s.
[Later runs](o1-collapse.md), beside other work, took up to 15.4 s.

**Cause.** The cores are full throughout. The servers take a second or two, and three cores then start at most about 200 workers a second. Every record is suspect, so a route needs all five workers, a rejoin and an election.

**Fix.** None. We cut the mail and the polls that were wasted meanwhile ([O5](o5-copies.md), [O6](o6-surveys-and-searches.md)). That took a restart from 10.6 s. Starting the workers is itself much of the five seconds, and refusing such
clusters would refuse many that otherwise work. Shared workers have far fewer processes to start.

**Cost.** Delay only.

**Test.** `sim.TestABusyMachineRestartsInTime`, which is expected to fail.
