# ZD2. In an overload a gateway read its sockets too slowly, and was taken for dead

**Showed** in both of two runs of this overload, half an hour after [the poller](../decisions/gateway-cost.md) was merged. No release had it.

    mayfly bench --routes 200 --rate 5000 --gateways 1 --cluster-cores 2 --past 0 --random-kills 0 --warmup 2s --duration 7s --seed 3 --scenario overload --multiple 3

Over 100,000 tries got no answer of any kind, and admitted calls took 25 s at p99. With the gateway from before the poller, none failed. No answer was wrong.

**Cause.** The poller yielded after each 128 sockets, to be fair. In an overload the other goroutines' turns are long, and thousands of sockets are ready.
So the backlog stayed in the kernel, where [the intake](../decisions/flood.md#the-design) never saw it and refused nothing, and pings waited behind it. That is reasoned from the code and the fix, and was not traced.

**Fix.** The poller goes on until no socket is ready. The intake bounds what it serves, and the rest only wakes goroutines. A new socket is also read at once, without waiting for its first event. In two runs no try failed, and admitted calls took 3.3 and 4.3 s, against 1.5 to 4.7 before the poller.

**Test.** `poller.TestABacklogIsServedWithoutYielding` took 17 turns without the fix, where it allows 8.
