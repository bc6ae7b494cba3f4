# TO1. Routes that were created at once all passed the check of the room

A model tester found it. Twenty `PUT`s at once got 200 where six routes fitted, and half of the routes never served.

**Cause.** Each creator checked a list that lacked its rivals' routes. So did those on a lone machine.

**Fix.** Taking turns would mend only one admin port. So the command, `opEnterWithin`, says how much room its sender saw. The catalog refuses it if it needs workers and rivals have taken that room, and the sender then looks again.

**Cost.** A new kind of command. A creator that is overtaken may send it twice.

**Not covered.** The catalog does not count a rival that is a group of streams, and checks only the first 256 names of a creation.

**Test.** `TestRivalsDoNotShareTheLastRoom`.

**A second cause.** A silent launcher counted as an average one, even that of a spare machine which had never run. Now only those that answer count. If they lack the room, a `PUT` gives the silent ones 5 s, and then gets 503.
That costs a nearly full cluster its creations while a machine is down. The test is `admin.TestALauncherThatHasNeverRunGivesNoRoom`.
