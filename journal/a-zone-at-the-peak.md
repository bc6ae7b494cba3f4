# A zone's loss at the peak

On 42 real machines, [cutting off a zone](real-machines-again.md#a-zones-loss) stopped a route for 12 s, and kept write p99 at seconds until the zone was back.

## The question for real machines

It was written before the runs. One host does not show the fault at the peak, and the simulator shows it only on a thin link.

**With [the bound on a worker's link](a400-a-backlog-fills-the-link.md) and the keeper's new rule, does every route write within 5 s of a zone's cut at the peak? Is write p99 under 0.2 s from 10 s after it, as at `66192982`?**
