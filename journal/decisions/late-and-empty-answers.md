# A series in a bucket, beside late requests and empty answers

S3 allows a try that has failed to take effect at any later time, and a 200 to end with no result. Each left a series with no backup that restores ([BG1](../bugs/bg1-a-late-put-spoilt-a-pruned-series.md), [BG2](../bugs/bg2-empty-listings-pruned-a-needed-backup.md)).

| a late | is harmless because |
|---|---|
| PUT of a file | it only creates. If the file has been erased, it makes litter, which the next backup sweeps. |
| PUT of the index | it names the ETag that it replaces, and none recurs. |
| end of an upload | an upload ends once, and a pruning gives up the earlier ones before it reads anything. |
| DELETE in a series | no name is used twice: neither a backup's nor a merge's. |
| DELETE of a plain backup's file | it names the ETag that it has seen. |

One object is still replaced: a kept backup's dump, by its merge.

| option | verdict |
|---|---|
| Give the merged dump a name of its own, and have the index point to it | Nothing would ever be replaced. But a backup would no longer be plain files that can be copied to a folder, and every reader would need the index. Not built. |
| Replace it by an upload, and create every other object on a condition | Chosen. The format is unchanged, so older series go on. |
| `CopySourceIfMatch` | Needless once each merge has its own name. |

Results are demanded in one place, within the SDK's tries, and not at each call. So a new call cannot forget it, and an empty answer is tried again as a 500 is.
A GET is not asked for its ETag alone, since a gateway over a file system may have none for a file that was copied in.
