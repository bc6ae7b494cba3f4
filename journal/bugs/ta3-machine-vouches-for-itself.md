# TA3. A machine that another had joined confirmed its own wrong clock

**Found by** a model tester, on real processes. A second machine joined a single one, and was turned off. The first one's clock was then eight days ahead for 8 s. A hold of an hour ended, its seat went to another customer, and the log was trimmed.

**Cause.** With under three seeds, a seed that hears nobody may run workers. `up` said so with the same answer as when others agree, and a leader took any word of its launcher for another machine's. So it logged no leap.

**Fix.** `up` now answers `clock_alone`, also where it has nobody to ask. The board keeps the last setting of the clock that another machine agreed with, beside the one in use. While they differ, the word confirms nothing, and the group logs anchors and leaps as on a single machine.
A word also confirms only the time that it names, and no longer whatever the leader read a moment before.

To call every such word unconfirmed would be simpler. But then each loss of the second machine would put off the holds of the routes that it led, with no clock wrong.

**Cost.** Eight bytes on the board. If such a machine reboots while the other is away, holds last longer, as on a single machine.

**Tests.** `sim.TestAWordThatNoOtherMachineSharesConfirmsNoLeap`, `timecheck.TestOnlyMostOfTheClocksOutvoteOne`, `launcher.TestOnlyAGoodVerdictOnALeapIsPosted`.
