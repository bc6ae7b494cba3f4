package guards

var (
	followsTrail  = test{"internal/base/trail", "TestAFollowerSkipsNothingInSilence"}
	readersAtOdds = test{simulator, "TestSeedsWithReaders"}
)

// The guards of the log's way to its readers.
var logGuards = []guard{
	{name: "reader-ends-only-where-log-does", test: readersAtOdds, symptom: `an export of .* ends without index`},
	{name: "feeds-end-is-not-logs", test: readersAtOdds, symptom: `misses .* which was acknowledged before it began`},
	{name: "reader-goes-on-only-in-its-lineage", test: followsTrail, symptom: `and leaps: got "z" and the story ends`},
	{name: "follower-takes-only-what-its-lineage-pushes", test: followsTrail, symptom: `pushed true: it goes back and grows past the reader: got "abcyz"`},
	{name: "follower-checks-last-entry-that-it-saw", test: followsTrail, symptom: `grows past the reader: got "abcyz"`},
	{name: "stream-says-how-far-it-has-read", test: test{"internal/gateway", "TestAStreamSaysHowFarItHasRead"}, symptom: `in place of ": next 3`},
	{name: "cause-of-context-is-no-refusal", test: test{"ferrybook/client", "TestAnotherCallsRefusalSettlesNoWrite"}, symptom: `a write that was sent ends with`},
	{name: "time-with-no-gateway-runs-down-no-ttl", test: test{"internal/streamapi", "TestATimeWithNoGatewayUsesUpNoTTL"}, symptom: `with no gateway, the stream could be used for 0s`},
	{name: "page-is-empty-only-at-logs-end", test: test{"internal/gateway", "TestEachCallGetsFurtherIntoALongRunThatIsLeftOut"}, symptom: `the page lacks the entry`},
}
