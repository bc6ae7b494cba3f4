# CB7. A feed was deaf for 10 s after sleep was turned off

**Showed.** One restart turned sleep off and changed the packing. A waiting feed told of each route's next expiry 7 to 10 s late.

**Found by** a model tester, on real processes.

**Cause.** The group client took the new crew, but still believed the group asleep. A keeper says that sleep is over only to a caller that names a dynamic crew.

**Fix.** A move ends that belief.

**Cost.** None.

**Test.** `groupclient.TestAFollowerOfASleeperFollowsItsMove`.
