# K137. On real machines, open watches were sometimes silent

**Showed.** A run counted 180 silent watches, and an earlier one 184. Eight were traced, all to gateways that had lost power.

**Found by** [a run on real machines](../measurements/real-machines-again.md).

**Cause.** Not established for the rest, and those runs cannot be repeated on one machine. A gateway with no power can send nothing, and the Go client leaves a stream that is silent for 5 s. A live gateway could also leave a sailing's watch silent, or falsely alive, for up to 37 s while its route did not answer.

**Fix.** That of [CL4](cl4-watchers-heard-a-silent-route.md). A live gateway's watch now has a comment every 3 s, or else ends within 13 s of its route's last answer.

**Cost.** The same.

**Test.** `gateway.TestAWatchShowsLifeOnlyWhileItsRouteAnswers` checks both halves.
