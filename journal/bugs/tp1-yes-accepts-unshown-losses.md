# TP1. `accept-loss --all --yes` accepts losses that were never shown

**Found by** a model tester, on real processes.

**Cause.** The check was off while no shown loss was waiting, as after one had been accepted, or after a dry run that found none.

**First fix.** It was on from the first dry run in each run of `up`. So a restart turned it off again, and a dry run at one machine never turned it on at another.

**Second fix.** It is on unless every machine says that it knows of no dry run. Each dry run leaves an empty file, `losses-shown`, at every machine that answers, since its own machine's folder may be the next loss. What was shown is still forgotten at a restart, and is then shown again.

| option | why not |
|---|---|
| `--yes` takes a digest that the dry run prints | Every script that follows the manual's two commands would break. |
| Always demand a dry run, or do so on several machines | It is simpler, and we built the latter. But a single `--yes` is an operator's order to accept whatever there is, and a script that restores in place and gives one then left its routes down. |
| Note dry runs in the catalog | A dry run must work while the catalog is down, and with a token that may only read. |

**Cost.** After a restart, at another machine, or while a machine is down, a loss takes a dry run or a second `--yes`. A dry run fails if no data folder takes a file. One that an earlier release made has left none, and nor has one whose every witness has since lost its folder.

[BF8](bf8-an-old-dry-run-covered-a-later-loss.md) has since made a dry run a must, and removed the file.

**Tests.** `admin.TestNoUnshownLossIsAcceptedAfterAShownOne`, `admin.TestNoLossIsAcceptedAfterADryRunThatFoundNone`.
`admin.TestADryRunIsKnownToARestartedPortAndToOtherMachines`, `admin.TestNoLossIsShownUnlessTheDryRunIsNoted`, and on real processes `e2e.TestARestartLetsNoUnshownLossBeAccepted`.
The tests of `admin` that accept with no dry run now give their server an empty note.
