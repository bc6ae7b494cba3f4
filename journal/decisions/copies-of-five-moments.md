# A copy of five machines was of five moments

`e2e.TestACopyOfFiveMachinesIsNotLetIn` failed in CI soon after [steps](steps.md) came. The copy never became ready: its first four disks were behind, and only the last was not.

## Cause

The test was wrong. It stopped, copied and resumed one machine after another, while clients booked. So a later folder had witnessed writes that an earlier folder's disk lacks.
Such a copy may have lost confirmed bookings, and Mayfly is right to wait. Before steps, the gaps were too short to be seen.

| on six busy cores | runs | with a disk behind | never ready |
|---|--:|--:|--:|
| one machine after another | 4 | 4 | 2 |
| all stop before any is copied | 10 | 0 | 0 |

The same holds for an operator: snapshots of running machines, taken one by one, are no backup.

## Fix

- `copyTogether` stops every machine first. It then waits until each thread has stopped, since `kill` returns before that.
- The test keeps every check, and now also demands that none of the copy's disks is found behind.

## Elsewhere

None of these had been seen to fail.

- Other end-to-end tests began to copy a machine or a shard straight after `SIGSTOP`. They now wait in the same way.
- `TestAGatewayThatStaysUpKnowsThatTheSeedsAreBehind` copied three seeds in turn. One snapshot could give another away, which only the gateway is meant to do. They are now copied together.
- Three tests had a folder forget how far its shards had come, but left `progress.steps` in it. They now remove `progress.*`, as the runbook does.

The trials of chaos and bench were read, and need no change. `runACopy` copies the witness's file before the disks, and no steps, so no disk lacks what that witness saw. The rest want their copies to be behind.
