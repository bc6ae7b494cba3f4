# Frames: the worker as the unit of replication

## The problem

One 32-core machine did not carry 40,000 writes a second. The median route has nine writes a second, so batching within a group gains nothing.
In a profile of one crew, over half of a worker's time went to etcd's Raft, the mail between peers, log values, and reading terms for reads.

## What was built

Each turn of a worker sends one frame to each peer and one to its shard. Each part of a frame is an ordinary write of one node's record, so nothing that reads a record has changed.
