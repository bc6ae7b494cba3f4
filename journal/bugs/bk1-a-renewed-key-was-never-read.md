# BK1 and BK2. A renewed key stopped a cluster on a bucket, and its backups

**Found by** a model tester, who renewed the key in the shared credentials file, and revoked the old one.

**Showed.** Every hold got 504, and `backup --every` failed, until they were restarted. DynamoDB and Lambda had the same code.

**Cause.** The SDK reads the shared files once.

**Fix.** `awsconfig.Load` loads the configuration again when either file has changed. It keeps the old credentials unless the new come from the same kind of source, since a file that is half written would send the SDK to the machine's role.

**Cost.** A process that makes requests reads two small files each second.

**Test.** `awsconfig.TestAKeyThatIsRenewedInTheSharedFileIsTakenUp`.
