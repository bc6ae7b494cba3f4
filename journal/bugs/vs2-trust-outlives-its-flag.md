# VS2. Disks were trusted after `--trust-disks-after` had been taken from every machine

**Showed.** Three machines had the flag. The cluster was stopped, the flag removed, and all started but one that never had it. The log said `disks are trusted`, so the routes ran [K108](k108-trusted-disks-that-go-back.md)'s risk unasked.

**Found by** a model tester, on `17bf798e`.

**Cause.** A machine went by its copy of the catalog's list and by its own word. The copy still had the others' flags. The catalog would have heard that those were gone, but trust is needed just when it is down.

**Fix.** Before each plan, the machine asks those with a say for their present words, and applies the catalog's own rule to its copy. The flag of one that does not answer counts for nothing, since it may have been taken away too.

| other option | why not |
|---|---|
| go by the machine's own value alone | an old file would trust disks again (XC6), and a flag on a machine without a keeper would do nothing |
| keep the flags of silent machines | the bug stays whenever the dead machine is one that had the flag |

**Cost.** One round of calls a second, and only while routes wait for an absent shard. A flag on one machine alone no longer covers that machine's own death. The routes then wait for `mayfly trust-disks`.

**Tests.** `e2e.TestNoDiskIsTrustedOnceTheFlagIsGoneFromEveryMachine` and `members.TestTrustLastsOnlyWhileItIsAskedFor`, with the guards `trust-that-is-taken-back-ends` and `flag-of-a-silent-machine-gives-no-trust`.
