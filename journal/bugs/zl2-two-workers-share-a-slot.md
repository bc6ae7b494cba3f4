# ZL2. At full launchers, two workers that share a slot hold a place that another crew needs (open)

**Found by** `soak -strain`, in one seed of 2,000. A model tester staged it for the keeper alone.

**Cause.** Each of two workers has won some of a slot's nodes. [The order of places](../decisions/one-order-of-places.md) counts slots, so it sees no spare worker there. The successor that would unite them is a repair, for which nobody makes room.

**Fix.** None was tried. One of the two could be offered the other's nodes, which needs no place.

**Test.** `keeper.TestTwoWorkersThatShareASlotMakeRoom` is expected to fail. Where that worker has a slot of its own, room is made.
