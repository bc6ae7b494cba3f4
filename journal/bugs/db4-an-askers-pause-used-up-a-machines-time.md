# DB4. An asker's pause used up the time of a machine that knew better

**Found by** a model tester, by reading. Its runs with real processes were too noisy to settle it.

**Showed.** In simulated time, all machines but one had gone back, and that one answered in 5 ms. A chief stood still for 120 ms just before its questions left, and the old disk then served. So it did if a shard stood still for 270 ms in a look or a canvass.

**Cause.** A round was dated before its datagrams left. In the turn after the pause, every machine seemed to have had its time.

**Fix.** That time runs from the asker's next turn, by which the datagrams have surely left. A pause after that does no such harm, since answers are collected before any machine is given up.
A round still ends a second after it began. By then the shard has dropped its petition, or sees its own absence.

**Cost.** A silent machine is waited for one turn longer, which is about half a millisecond.

**Not covered.** A pause may still take the time in which a lost question would have been repeated, or in which a call is made in place of a datagram. Such a machine does not answer in time, which is N4.

**Test.** `rollback.TestAnAskersPauseUsesUpNoMachinesTime`.
