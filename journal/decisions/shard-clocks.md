# The shards tell the time too

**Problem.** A route whose workers are on two machines had only their clocks, and their launchers' verdicts. With a stalled launcher, a hidden freeze got its stamps early ([U40](../bugs/u40-only-frozen-machines-are-heard.md)).
And since every such stamp was in doubt, a sleeper's hold could outlast its end with every clock right ([TZ1](../bugs/tz1-a-sleeper-in-doubt-loses-its-machine.md)). Yet each of those writes was stored on three machines or more.

## Options

Only the last was built.

| option | |
|---|---|
| Put the clock in every answer of a shard, and ask by a read | The first plan. Every answer at the peak would grow, and a call on such a route would wait for a store call, of 10 ms at the median and 80 at p99. |
| Count a launcher's verdict as a majority | It needs no new call, and would end TZ1's doubt. But a stalled launcher gives none. |
| Count the shards like nodes | One wrong shard beside two machines with workers is then a tie, and stops a route that serves today. |
| Refuse to stamp when the shards outvote the workers | With no other launcher, a minority of wrong clocks would stop the route. |
| **A question of its own, which a shard answers without its store** | Chosen. |

## The rule

- Only a leader in a cluster that hears fewer machines than a quorum asks. The leaders of one worker share the questions.
- The shards move the time only with a quorum of machines that is also most of those that answer. There may be seven, and three wrong ones of seven must not expire holds.
- The doubt ends only if every machine that answers agrees. So three frozen machines of five still cut no hold short, if one of the other two answers.
- A call waits 300 ms for a shard that has been answering. After that it goes on by the workers' clocks, but [only once a majority of shards bear those out](../bugs/u40-only-frozen-machines-are-heard.md#a-frozen-minority-stamps-nothing).

## Cost

An ordinary route asks nothing, and no answer of a store has grown: `sim.TestAnOrdinaryRouteAsksNoShardTheTime`. On too few machines a call waits for one more round trip, during its wait for the launcher. Each worker that leads there asks each shard once a second.

One case was caught before, and is not now. The workers are on two machines, and those and every other machine whose shard answers hide the same freeze, and the launcher's verdict misses it. The stamp was in doubt, so its hold lasted. Now three machines confirm it, as they do for any other route.
No process can tell that run from TZ1's. The promise was always limited to fewer than three such machines.

The simulator's shards had no clocks. Where launchers share machines, the shards are now on those too.
Right shards then hid the removal of five guards. So these stories now put the shards on their wrong machines, and are otherwise as they were: *three nodes share a wrong clock*, *two nodes and a gateway share a wrong clock*,
*three nodes on two wrong machines*, *the only clock leaps* and *the only two clocks leap*.
So do `sim.TestAnIDThatWrongClocksRefuseIsTakenOnceTheyAreSet` and `sim.TestNoOtherRefusalOfAnIDIsExcused`, whose wrong clock the shards outvoted.
