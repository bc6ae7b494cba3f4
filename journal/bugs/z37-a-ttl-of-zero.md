# Z37. `--ttl 0` held seats for ten minutes

**Showed.** `mayfly hold` and `extend` took it, though the range is 100 ms to 24 h.

**Found by** an independent tester, as a lead, and then a test.

**Cause.** In package `client`, zero means the default.

**Fix.** The commands refuse it.

**Cost.** A script that gave 0 for the default must leave the flag out.

**Test.** `cli.TestATTLOfZeroIsRefused`, which failed without the fix.
