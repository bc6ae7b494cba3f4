# Tokens with rights

## The problem

Following the manual gave Prometheus the token that deletes every route, and gave a shop the one that reads every customer. No log said who had changed what.

## Where rights live

These were weighed by reasoning. Only the first was built.

| option | for | against |
|---|---|---|
| Lines in the token file that each port already reloads | No new mechanism. It works while the catalog is down, which is when the admin port matters. | Each machine has its own copy. |
| Tokens in the catalog | One place to change. | `init` and every outage need another token anyway. Backups would hold credentials. |
| Signed tokens that carry their rights | No list. | Revoking one needs a list after all. |

## A line must fail closed

A bare line is a token with every right, so any line that is misread is a hole.

- Sections, such as `[monitor]`, lost: with a bracket missing, the heading is a token that anyone can guess.
- `SECRET allow=monitor` lost: cut short by a full disk, the line gives every right.
- `name=… allow=… token=…` won. All three are required. Whatever only looks like it is an error, and so is a bare line of several words, such as a title or `SECRET monitor`.

Errors give a line's number and quote nothing, since any word may be the secret.

## Closed unless listed

An endpoint of the gateway names its right, and one that names none opens only to a token with all. The admin port lists the patterns that a monitor may call, and matches them with the API's own router.
A second router for that list would have let a new `GET /v1/routes/x` pass as `GET /v1/routes/{route}`.

Two calls on streams name something besides their path: a fork's source, and a list's prefix. A list that reaches past the token's prefix is refused. Filtering it would leak paths through `next`.

## What we nearly missed

- The views quote the scope, the key and the panic's text of a call that panics or diverges. Those sentences are put together in several shared views, so a monitor's answer is cut on its way out.
- A gateway that restarted beside a bad file fell back on the tokens that `up` had started with, and so brought revoked ones back. `up` now hands it the last good ones at each start.
- The live page called the gateway with the file's first token, which may now have few rights.

## Cost

`BenchmarkAdmit` finds a token of 64 bytes and checks its right in 164 ns with no allocation, on a busy AMD EPYC VM. That is one SHA-256 and a map.
The check before it hashed the caller's token and then the listed ones, on each call. A cache for each connection could save little, and would have to be told of each reload.

## A second look

Sixteen grants were tried against about forty calls on a running cluster, by both versions of HTTP, with escapes, dots, forks and listings. None opened more than the manual says, and the log had no secret and no customer.

The file did have a hole. A line of several words was refused, but `[shop]`, `---` or a `log` that had been wrapped from the line above was a token with every right. A list now refuses such lines.
A least length for tokens would catch more, but would refuse the short ones that people use for trials.
