# K5. Deaf machines and a storm at once can stop a route for a little over five seconds (open)

**Showed.** In the independent check at `fa1cb86`, two machines of five stopped receiving, and three workers in ten were killed 0.9 s later. One route wrote nothing for 5.4 s. The deaf machines had two of its shards,
and the worker of a third node. The keeper gave that worker up after 3.4 s, and the route wrote 2.0 s after that. In the simulator about one seed in a hundred is late, by up to 0.6 s.

**Cause.** Several waits in a row, none of them wrong alone. A deaf machine still sends for a while, so its worker is missed late. The real run logged nothing about the last 2 s. In a simulated run of 4.7 s, they were
0.6 s to launch beside launchers that did not answer, 0.2 s to start, 0.6 s after two candidates had split the pre-vote, and 0.3 s for the new leader to compare clocks.

**Fix.** None. A trial let a newcomer's greeting end the candidates' back-off. The longest wait of 400 seeds went from 5.6 to 5.5 s, so it was left out.

**Cost.** Delay only.

**Test.** `sim.TestARouteOutlastsDeafMachinesAndAStorm` is expected to fail.
