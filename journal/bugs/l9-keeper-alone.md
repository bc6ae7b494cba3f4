# L9. A keeper that heard only itself evicted every worker, twice a second

**Showed.** In four of 4,000 seeds, once a keeper could lose its mail with every other host. That is a firewall on the mailbox port of a machine that
has a keeper and a mailbox server.

**Found by** the simulator.

**Cause.** It heard its own letters and reached the launchers and the shards, so it took itself for the last keeper. Every worker seemed dead, and so
did each replacement, which it then outbid.

**Fix.** A keeper that has heard nothing from another host for 2.2 s is [alone](../../internal/keeper/isolation.go). It then launches at most 16 workers
at a time, on other hosts, and outbids nobody whom it has not heard. Any letter from elsewhere ends that. And a worker that is only about to lose its
bid no longer makes the other keepers call the roll afresh.

**Cost.** It may still replace each worker once or twice before it knows. A cluster's only keeper may spend one more cold start if no worker at all
has lived for 2.2 s.

**Test.** `sim.TestAKeeperThatHearsOnlyItselfStopsEvicting`.
