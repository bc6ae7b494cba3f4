# BK3. In the image, any time zone counted as UTC

**Found by** a model tester. With `TZ=Europe/Oslo`, `open --departs` saved a summer departure two hours late, with no warning.

**Cause.** The image has no data on zones, and Go takes a zone that it cannot load for UTC.

**Fix.** The command has the data in it. That alone did nothing, since a dependency fixes the local zone before the data is registered, so the zone is loaded again. A `TZ` that is still unknown, such as a misspelt one or a POSIX rule, is an error.

**Cost.** 450 KB in `mayfly`. Workers do not have it.

**Test.** `e2e.TestATimeZoneNeedsNoFiles`, in a chroot.
