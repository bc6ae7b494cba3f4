# QK1. A machine named itself by a host name that did not last

**Showed.** A container at a fixed address joined with the defaults, and was made again. It had drawn another host name, and waited for ever to be called back under the old one. With 0.3.0 it returned.
So did a volume wait that had been moved to a machine whose host name follows its address. And a name that only the contact's hosts file had was admitted, but no other seed could reach it.

**Found by** a model tester, in namespaces, before any release had it.

**Cause.** The fix of [VP4](vp4-a-joined-machine-at-a-new-address.md) took any host name that led the contact to the machine, and gave up only a name that was a lost address.

**Fix.** A bare host name is not taken. A machine that has named itself after its host name remembers that, and names itself again if it has changed. If the contact is down it keeps the old name, which may still lead to it.

**Test.** `daemon.TestAMachineNamesItself`.
