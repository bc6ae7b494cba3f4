# L50. A keeper that started during a pause asked for all the successors at once

**Showed.** In the runs for [O15](o15-window-for-the-dead.md), with 705 paused workers, routes took up to 7.9 s to come back.

**Found by:** not recorded.

**Cause.** Only the successors of silent workers wait for the window, and a keeper that has heard no worker knows of none. To it a pause looked like a restart.

**Fix.** When it finds that a slot of which it knows nothing has had a worker, it asks the launchers what they run. A slot that one of them lists [has the window](../../internal/keeper/window.go). We did not run this with real processes.

**Cost.** After a restart, the launches beyond the window wait 0.1 s for those answers. A launcher that takes longer is too late for some or all of them.

**Test.** `keeper.TestAKeeperThatStartsDuringAPauseHasAWindow`, and `TestAKeeperThatStartsAfterAKillHasNoWindow` for the other side.
