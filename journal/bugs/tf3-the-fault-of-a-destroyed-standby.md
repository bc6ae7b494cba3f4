# TF3. A sound standby was refused for the setting of a destroyed one

A model tester had a standby refused for `fsync = off`, gave it up, and added a sound one at another address. Bookings stopped.

**Cause.** The fix of TB1 and TB2 kept a fault until its address answered again.

**Fix.** A fault keeps its standby's name, and goes when the note no longer has that.

**Cost.** None. If a replacement at another address takes the same name before the old one has been given up, the fault stays until the shards restart.

**Test.** `postgres.TestAStandbysFaultGoesWhenItIsGivenUp`.
