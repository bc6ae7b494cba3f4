# Ten thousand workers, and a destroyed shard

One host cannot answer these questions. They were written down before the runs.

1. **Does one node a worker still carry the peak?** That is 10,000 workers for 2,000 routes and 40,000 writes a second, with 30% of them killed at once, and with zombies that wake after 30 s.
   It took 92 cores [before frames, circles and the round of clocks](runs-on-many-machines.md), and has not run since. Every answer must be right, and every route should write within 2 s of the storm.
2. **Does the cluster heal when a shard's machine is destroyed at the peak?** A destroyed machine refuses nothing and closes nothing, and the copies cross a real network. Its records should be rebuilt with nobody's help, while every route serves.
3. **Why did memory grow from 9 to 15 GB** in [23 minutes at the peak](real-machines.md#faults), and does it stop?

A rehearsal on one core, with 16 machines as processes and six routes, took 0.80 cores where `52f117e` took 0.57. Its workers, mailbox servers and shards took 1.2 to 1.3 times as much. So the 120 machines of last time become 156.

4. Added during the second run: **what do cues, and mail that stays in its zone, gain when zones are farther apart than the machines within one?** On one host every hop costs the same.
