# Where the time goes on real machines

One host cannot answer these questions. They were written down before the runs.

1. **What does the peak wait on a real network, in three zones 2 ms apart, and for what?** The goal is a write p99 of 50 ms on at most 42 machines, and 100 while a zone is cut off.
2. **Does it grow?** Four times the machines should carry 3.6 times the load at the same p99.
3. **What does asking every machine cost, when each has its own cores and its own hiccups?** As processes, 1,000 machines fill one host: their `up`s take 13 of its cores, and write p99 is 171 to 283 ms†.
   The goal is the peak at 75 ms on 1,000 small machines, through a storm and ten dead machines. About 200 come first.
