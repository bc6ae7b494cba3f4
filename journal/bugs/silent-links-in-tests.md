# Tests could not silence a link on Linux 7.3

**Showed.** `postgres.TestAShardLeavesADeadMachineForTheNextInTime` and `TestTheServerEndsTheSessionsOfAShardThatHasLostPower` failed with "operation not supported".

**Cause.** `linktest.Deafen` attached a filter to a socket, which that kernel refused. `CutFirst` dropped the error. Of the two tests of K134 that use it, `natsbox`'s assertion holds on a link that loses no packet, and `remote`'s does not.

**Fix.** `linktest.Run` starts the test again in a network namespace of its own, where nftables drops packets as they arrive. A test that cuts a link fails unless the rules' counter has moved. The socket filter is gone.

- Running `nft` takes some milliseconds, where the filter took none. So the five seconds for leaving a dead machine now begin before the cut, and not after it. It took 2.4 s.
- For the same reason, the proxy that must acknowledge nothing drops data from before it accepts. The old one raced with the client's first bytes.

**Tests.** Those four, and `limiter.TestOnlyADeadServerLosesItsConnection`, keep their names, limits and assertions.
