# TV1. An old dry run covered a new loss

**Found by** a model tester, on real processes. A loss was shown, and the disks came back. A later dry run showed none. When the disks went again, `--all --yes` gave up new bookings at once.

**Cause.** [TP1](tp1-yes-accepts-unshown-losses.md)'s fix only ever added to what had been shown.

**Fix.** A dry run replaces that, for the routes that it covers. It costs nothing. With no dry run in between, the first still stands, since the route would go on from no shorter log than it named. That was [BF8](bf8-an-old-dry-run-covered-a-later-loss.md).

**Test.** `admin.TestADryRunTakesBackWhatAnEarlierOneShowed`.
