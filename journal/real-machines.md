# Frames on real machines

One host cannot answer these questions. They were written down before the runs.

1. **Do frames survive real power cuts?** Five machines, each with its own kernel and disk, lose their unsynced writes under load: one, a majority, and all. Nothing that was acknowledged may be lost. With syncs turned off, the same test must fail.
2. **Does the peak hold on a real network?** Three zones 2 ms apart, default settings, followers, routes with a past, two lifetimes, and one machine in twenty slow. That takes 42 small machines, since the first runs showed that a tenth of the peak half fills the tunnels of five. The goal is a write p99 of 50 ms. After 30% of the workers are killed, every route must write in 2 s, and after a zone is cut off, in 5 s.
3. **Does it grow?** Forty machines should carry 3.4 times what ten do, at that p99.
4. Added after the long run: **does `4c88dfd4`, whose gateways keep a backlog, recover sooner?** And does it survive a power cut of all 42 machines, at the peak?
