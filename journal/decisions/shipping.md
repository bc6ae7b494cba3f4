# Archives, an image, and the AWS template

Tried as an operator would, Mayfly had no version, no archive and no image, and `mayfly status` did not compile on a Mac. The AWS template led to DynamoDB, which Ferrybook cannot afford.

## macOS

| option | cost | |
|---|---|---|
| Run clusters there too | A second launcher: there is no pidfd, death signal, seccomp or sealed memory. We could not test it | rejected |
| A second program with only the client's commands | Two names in every runbook | rejected |
| **One program, with Linux's own calls in one package** | Seven functions, which fail elsewhere. `up`, `bench` and `chaos` refuse at once | chosen |

`make lint` builds for macOS, since the first try showed that files for other systems had been kept in a program that could not compile there.

## Archives and the image

A script of 30 lines makes the archives. GoReleaser would be the usual tool, but it is one more thing to install, and we publish nowhere yet.
The image is `FROM scratch`, since the programs are static. A stage that compiles them would need a registry, and would give other bytes than the archive's.

## The template

A parameter `Store`, with disks as its default, would have been clearest. But the old guide's command, run again on a live stack, would then have taken the function's table away.
So the stack uses DynamoDB exactly when it is given the prefix lists that only DynamoDB needs, as that command does.

**We expected a bill of $19,000 a month at a constant peak, and [it is $27,500](../../docs/operate/aws.md#the-bill).** The guess was made before frames, when a write sent 3.4 kB to the shards.
It now sends 9.0, because a frame rides in up to three calls. Between zones that costs about $8,000 a month, and seven days of the peak also need more disk than the guess had.
Traffic between zones is four fifths of the bill. Putting each worker in its shard's zone would save $13,700, but Lambda chooses the subnet, so it needs a function for each zone. That was not built.
