# F8. A port that had been reserved was sometimes in use

**Showed.** In one run of `e2e` under the race detector, a cluster did not start: `--listen 127.0.0.1:36081: the port is in use`. The test had reserved that port.

**Found by** a test that failed, on real processes.

**Cause.** `port.Reserve` listened, closed that socket, and then bound another to hold the port. A child that is being started has a copy of every socket until its
`exec`, so the listener could outlive its closing. It then kept out the second socket, whose failure was ignored, and the port was free for anybody. It could keep out the server too.
`up` picks its own ports in the same way.

**Fix.** A reservation is one socket, which never listens, and a failure to bind it is an error.

**Cost.** None.

**Test.** `port.TestAPortIsReservedWhileChildrenAreStarted` failed 5 runs of 5 without the fix, and passed 20 of 20 with it. No test was changed.
