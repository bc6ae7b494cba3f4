# A130. A gateway that reaches no worker of a route cannot call it, and none is moved (open)

**Showed.** In the simulator. All five workers were on one machine, which lost its mail with both gateways and with nobody else. Nothing was slow. A write had no answer after two minutes.
With one gateway cut off, it was answered after 10 to 29 s. With lives of 30 s, it was answered after 4.8 s, in one run.
The story had put them there itself, and a keeper spreads out a crowded crew that it has started. So the test leaves them where the keeper put them, and cuts all five machines from the gateways. That took 92 s in one seed, and over two minutes in the next.

Real mail goes through servers, so this takes a gateway and workers with no server in common. In `natsbox`'s model of the links, a worker heard nothing in exactly those cases, with two servers and with three.
That is two dead links or three, if the workers share a machine. [M7](m7-deaf-on-a-lane.md) is the same silence, but takes four servers or more. We have not staged it on real processes.

The seeds do not demand an answer here, since [a machine that loses mail](lasting-faults.md) counts against the majority. But the records are sound, the workers hear each other, and other machines are free.

**Cause.** A follower relays calls only if the gateway reaches it. The keeper moves a worker that it does not hear, that has lost a shard, that lags, that is crowded, or that [gets no votes](m5-no-mailbox-server-in-common.md). These have no complaint.

**Fix.** None yet, and none has been built. The keeper could move one worker when a gateway says that a route which serves does not answer it. But a gateway that is deaf by its own fault would then have workers of every route moved.
Or the keeper could relay both calls and answers, which is a new path for them.

**Cost.** None.

**Test.** `sim.TestARouteWhoseWorkersOnlyTheKeeperHearsIsAnswered` is expected to fail.
