# VP2. Behind a sidecar proxy, a replaced machine stayed shut out

**Showed.** Outgoing connections went through a local proxy. Machines hung, lost power, and returned at new addresses. Nothing was served 240 s later.

**Found by** a model tester, from what other systems' operators have met.

**Cause.** Calls waited behind a sentinel for up to ten minutes, which only TCP could end sooner, and the proxy acknowledged every byte. Each idle connection then cost a call its whole time. A mail connection on which a process only listened relied on the kernel's keep-alives too.

**Fix.** [A sentinel is renewed every 2 s](../decisions/moving-machines.md), with a new lookup. One call that meets silence drops its server's idle connections. A process that sends mail probes its quiet lines.

**Test.** `httpjson.TestAProxyThatTakesTheSentinelKeepsNoMachineOut`, `httpjson.TestOneSilenceEndsAllConnectionsThatAProxyKeepsOpen` and `natsbox.TestADeadLineOnWhichAPostOnlyListensIsGivenUp`.
