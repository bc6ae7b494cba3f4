# K270. Workers inherited the stores' credentials

**Found by** a reading of the manual, which admitted it for a bucket. A model tester saw `PGPASSWORD` in a worker too. With either, a worker program can delete every record.

**Cause.** The launcher removed only Mayfly's own secrets from the environment, and the sandbox hid only Mayfly's own files.

**Fix.** The same rule now covers `AWS_` and `PG` variables. The sandbox also hides the files in which the SDK and the driver look, since `~/.pgpass` is the manual's other advice. No launcher's worker needs any of them: it reaches the store only through the shards. A Lambda function has its own role.

A machine's own role is not covered. Any process can ask the metadata service, and only a firewall can keep it from that.

**Cost.** A worker program that calls AWS or PostgreSQL itself needs its credentials under other names. A state machine must not, since it is deterministic.

**Test.** `launcher.TestWorkerIsToldWhoItIsAndNoSecrets` and `e2e.TestAWorkerCanReadNoSecret`.
