# A37. A port that `up` had picked was sometimes not kept on its second address

**Showed.** In a test that starts children all the while: `port.Extend` could not bind a port that `Own` had just picked. It ignores that, so the address was left free for another user. We have not seen it in a cluster.

**Found by:** not recorded.

**Cause.** As in [F8](f8-a-reservation-that-held-nothing.md). The socket with which `Own` picks a port is closed at once, but lives on in a child until its `exec`. It lacked the option by which `Extend` shares the port.

**Fix.** It is given that option before it is closed.

**Cost.** None.

**Test.** `port.TestAPortIsExtendedWhileChildrenAreStarted` failed 5 runs of 5 without the fix, and passed 20 of 20 with it.
