# BK7. The manual's restore failed for the user whom it named

**Found by** a model tester, on machines that were set up by the manual. `mv $D $D.old` got "Permission denied", and a folder that root had restored was one that `up` could not read.

**Cause.** `/var/lib` is root's. The tests ran the steps in a folder of their own.

**Fix.** The steps move the folder and make the new one with `sudo`, and give it the old one's owner.

**Test.** `e2e.TestTheManualsRestoreWorksForAUserWhoOwnsOnlyTheDataFolder` runs them as written, where only `sudo` can write to the folder's parent.
