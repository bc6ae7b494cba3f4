# One protocol number

## The problem

Any two releases were meant to run side by side, so every fix that changed a message had to hide the change from older programs.
A host's name went into the upper half of a load and into a courier's name. A committed place followed its message as a kind that
older readers skipped. A keeper guessed its peers' age from a missing pulse, and then kept silent so that they would take its crews.
The clock check fell back on an HTTP `Date` header, and one client compared an error's text.

It did not work either. S51 (an older worker panics on a long log) and Z58 (an older seed strands a restored cluster) were open,
and A24, U8 and U40 each had a case that needed only "an older program". No test ran two real releases together.

## Options

| option | gain | cost |
|---|---|---|
| keep mixing, and test two releases in CI | no stop for an upgrade | each safety rule must also hold when a peer lacks it |
| negotiate a version for each link | the same | the same, with two encoders for each message |
| **one number, and refuse any other** | a rule holds for every peer | an upgrade that raises it takes a full stop, and users rebuild their workers |

Only the third was built. The first two cannot close S51, since the fault is in a program that has already shipped.

## How it works

`protocol.Number` is 3, because the shards' hello had reached 2. It is checked wherever two programs meet:

| meeting | check |
|---|---|
| a machine joins | a header in each call and each answer of the control ports |
| `up` starts a server, whose file may have been replaced | an argument |
| a worker starts | the payload's `version` |
| a library client, or anything else, dials a shard | the hello |

Letters are sealed with the number too. The HTTP APIs that people call need none.

Both directions need a check. A server from before the number ignores the header, so a new machine would have joined its instance:
the caller must also refuse an answer that names none. A library client's call fails with both numbers as soon as the shards have been asked,
and the next call asks again, so a client that is deployed before its cluster needs no restart.

Programs from before the number cannot name it well. An old worker says that the payload has version 3 and that it reads 1. An old machine
only says that the seeds do not answer, so the seeds log whom they refuse.

## What went

The disguises above, S51, and the rule that a change takes two releases. Every reader of stored data stays.

`keeper.awaitMemo` gave a worker time to store its memo before it was sent away. Only the test with older workers failed without it, but
reading showed one more user: a worker was sent away as useless by a flag that could be a tick old, just after its shard had returned.
That flag is now checked against the worker's latest report, and the timer is gone.

## A wrong guess

We expected the refusal to reach the operator by itself. The first run of `e2e.TestProgramsOfTwoProtocolsRefuseEachOther` showed a machine
that was refused and did not say why, because the poll of the seeds counted any unknown error as silence.
