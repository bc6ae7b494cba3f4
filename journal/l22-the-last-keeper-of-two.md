# L22. With launchers and keepers on just two machines, routes stop if one of them loses its mail

**Showed.** In the simulator, with a launcher and a keeper on each of two machines, one lost all its mail. Two lives of a worker later, a write had no answer in 20 s, in ten seeds of ten.
It had one within 2 s of the mail's return. At `52f117e` the route went on.

**Cause.** [L9](l9-keeper-alone.md)'s fix. The sound keeper hears only its own host, and sends every launch to the other machine. [L12](l12-keeper-of-two.md)'s fix exempts it only if it has never heard another keeper.

**Fix.** **None: it is open.** To exempt both would bring L9 back for two machines that each have a mailbox server. A keeper that is alone might instead send some of its few launches to its own host. We have not tried that.

**Cost.** None.

**Test.** `sim.TestTheLastKeeperOfTwoMachinesUsesItsOwn`, which is expected to fail.
