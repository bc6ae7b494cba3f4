# ZH3. In one seed, a backlog of mail drained too slowly (open)

**Showed** in seed 1358 of `sim.TestSeeds` at `68dfbb978`, and in no other of its 4,000. After a stall of the mail the route answered in time, but five seconds later the mail was still 121 ms behind, where 100 is allowed.

**Cause.** The mail could carry 162 letters a second, and the calm load took 94. After the stall it stayed full. About a fifth of it was the gateways' searches for a leader that had not changed, the answers to those, and their echoes.
The keeper launched nothing, and nobody was elected.

**Fix.** None was tried. It is one of [K130](k130-late-seeds.md)'s kind, and any change that shifts the seed hides it. The searches' [pause](../../internal/groupclient/search.go) is at most 0.6 s, however late the mail is.
