# ZH3. In one seed, a backlog of mail drained too slowly

**Showed** in seed 1358 of `sim.TestSeeds` at `68dfbb978`, and in no other of its 4,000. After a stall of the mail the route answered in time, but five seconds later the mail was still 121 ms behind, where 100 is allowed.

**Cause.** The mail could carry 162 letters a second, and the calm load took 94. After the stall it stayed full. About a fifth of it was the gateways' searches for a leader that had not changed, the answers to those, and their echoes.
The keeper launched nothing, and nobody was elected.

The leader committed once in each slow round trip, about 0.35 s. A group counted as silent 90 ms after its last answer, so each gap between two commits began a search.

**Fix.** A group is [not searched](../../internal/groupclient/search.go) within three round trips of its last answer, up to 0.6 s. That holds only while its last search was slow and answers are late too, so a leader that dies in calm times is looked for as soon as ever.
The seed is the same up to the stall. Its mail now drains within 2.5 s of its beginning, where it had not after 5.7.

**Cost.** In an overload, the search for a leader that has just died may begin 0.5 s later.

**Test.** `groupclient.TestAGroupThatAnswersSlowlyIsSearchedOnlyOnceItStops`. Without the fix it sees 8 searches in seven seconds.
