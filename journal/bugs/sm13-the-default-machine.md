# SM13. Which machine `Create` picked depended on which group came first

**Found by** a model tester, on real processes. After `CreateFor("locks", …)`, `Create("invoices")` ran `locks` too, and not the program's first machine.

**Cause.** The default is the first machine that the catalog lists, and it listed one only with its first group.

**Fix.** Whoever creates the first group of another machine lists the program's first before that, by a creation of no names. A cluster that already has a default keeps it, since programs may rely on it.

**Cost.** That machine is listed, at its version of the time, before it has a group.

**Tests.** `TestTheDefaultMachineIsTheProgramsFirstWhicheverRouteComesFirst`.
