# BJ5. Calls waited 12 s for a gateway whose machine had restarted

**Showed.** On 66 machines, about one write in a thousand waited out the generator's 12 s after a loss of power. [A first fix](be2-a-slow-watcher-got-old-maps.md) covered a gateway that is silent.

**Found by** a model tester, on real machines.

**Cause.** Those machines were back at once, with nothing running. Such a machine resets whatever is sent to it, so pings failed quickly, and both clients took that for a gateway that stops and finishes its calls.
But a connection whose request had arrived sends nothing more, so it is never reset. This is reasoned from the code and shown by the tests. The run on real machines was not repeated.
The Go client's calls were spared only while they shared the pings' HTTP/2 connection.

**Fix.** Calls leave a gateway whose pings have gone unanswered for about a second, however they failed, if another gateway answers. The generator and the streams' commands share the Go client's rule.

**Cost.** A call that a stopping gateway has not answered in a second is repeated at another, with its key.

**Test.** `balancer.TestCallsLeaveAServerThatKeepsRefusingPings`, and `e2e.TestBothClientsAndTheCommandReadAlike`.
