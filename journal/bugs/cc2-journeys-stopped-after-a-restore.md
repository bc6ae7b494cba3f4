# CC2. Journeys stopped while a restore's rechecks ran

**Found by** a model tester. A route with 60,000 sold journeys was restored. It was ready at once, but refused every journey with 429 until all the old ones had been rechecked, and no held one could be sold.

**Cause.** The rechecks' messages counted towards the 1,024 replies that a group may owe, and shared one queue with customers'.

**Fix.** Only the messages of clients' writes count. Scopes take turns to send, so a customer's message waits for at most one of each other scope's in each round. It still waits for those of its own scope ([CE4](ce4-a-sale-waits-for-the-rechecks.md)). To pace the sweeps would have left lost seats on sale for longer.

**Cost.** One map lookup for each message.

**Test.** `sim.TestAFloodOfRechecksHoldsUpNoCustomer`, with two guards.
