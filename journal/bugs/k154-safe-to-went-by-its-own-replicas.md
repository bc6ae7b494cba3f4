# K154. `safe-to` weighed later routes by its own machine's `--replicas`

**Found by** a model that read the code, and then staged in a test. A machine with 5 allowed two machines to stop. Another, with 3, could then create a route with two records on those.

**Cause.** That setting is each machine's own.

**Fix.** `safe-to` asks every machine for it, and weighs a route of each size. One that is silent counts as lost, as in the rest of the answer.

**Cost.** One more call to each machine, beside the others.

**Test.** `admin.TestWhatIsSafeToStopStaysSoForARouteThatAnotherMachineCreates`.
