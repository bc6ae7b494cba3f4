# The peak on 66 real machines

One host cannot answer these questions. They were written down before the runs.

1. **Where does a write's time go on 66 machines in three zones, and what do fewer crews gain?** The goal is a p50 within twice the limit for the run's own round trips, and a p99 within twice that p50, on 22 cores.
2. **Why do routes stop with no fault (BJ4), when a zone leaves or returns (BJ2), and after a power cut (BJ1)?** The goals are 1, 3 and 5 s.
3. **Does one slow disk slow everyone (BJ3)?** That needs a control on the same hosts.
4. **Do the changes that follow reach those goals?** Old and new run in turn, on the same hosts.
