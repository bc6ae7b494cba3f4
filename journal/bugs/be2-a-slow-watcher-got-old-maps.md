# BE2, BJ5. The TypeScript client gave old maps, and waited 12 s for a dead gateway

**Showed.** A caller that took a second over each map was given one that was 40 s old (BE2). On 66 machines, a load generator's calls waited 12 s for a gateway that had lost its power (BJ5).

**Found by** model testers, on real processes.

**Cause.** `watch` read only when its caller asked. The TypeScript client had no pings, so it too waited out a try's 12 s. The Go client leaves such a gateway after about a second. [The generator's own wait](bj5-a-machine-that-restarted-said-nothing.md) had another cause.

**Fix.** A watch reads on by itself, and keeps the newest. A call that has had no answer for a second pings its gateway, and goes to the next if that is silent for a second while another answers.

**Cost.** A ping every second or so while some call is that slow, for a client with several gateways. A watch that is dropped without `return` or an abort goes on reading.

**Test.** `e2e.TestBothClientsAndTheCommandReadAlike`.
