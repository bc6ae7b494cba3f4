# XF11. The AWS stack could not use a restored table, and left it with no backups

A model tester found this by reading the manual's steps against AWS's documentation.

**Cause.** The template's roles could use only its own table and bucket, and a backup is restored as a new table. That has point-in-time recovery turned off.

**Fix.** The parameters `RestoredTable` and `RestoredBucket` move the policy, the function's store and the output. The steps now turn on backups and deletion protection.

**Cost.** None. The stack keeps its first table.

**Test.** `deploy.TestTheStackCanUseARestoredTable` settles the template's conditions, and reads what is granted. The template has never been deployed, and `cfn-lint` was not run on this change.
