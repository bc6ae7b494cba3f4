package guards

const settlesOnly = "TestAnAnswerSettlesOnlyTheEarlierQuestionsThatItCovers/"

// The guards of the answers that settle a census's earlier rounds.
var carryGuards = []guard{
	{
		name:    "one-stall-counts-as-one-late-answer",
		test:    test{"internal/rollback", "TestOneStallCostsAMachineNoneOfItsTime"},
		symptom: `an old disk serves`,
	},
	{
		name:    "machine-that-is-late-is-asked-by-every-round",
		test:    test{"internal/rollback", "TestAMachineThatFallsSilentHasManyTriesInItsTime"},
		symptom: `tries`,
	},
	{
		name:    "machine-with-little-time-keeps-all-its-tries",
		test:    test{"internal/rollback", "TestAMachineThatHasBeenSilentIsAskedThriceInEachRound"},
		symptom: `tries in`,
	},
	{
		name:    "answer-settles-no-question-about-another-run",
		test:    test{"internal/rollback", settlesOnly + "another run"},
		symptom: `census is over is true`,
	},
	{
		name:    "answer-settles-no-question-about-another-life",
		test:    test{"internal/rollback", settlesOnly + "another life of the shard"},
		symptom: `census is over is true`,
	},
	{
		name:    "answer-that-settles-earlier-question-brings-its-finding",
		test:    test{"internal/rollback", settlesOnly + "the same"},
		symptom: `an old disk serves`,
	},
	{
		name:    "shard-is-shown-standing-that-stood-in-for-its-own",
		test:    test{"internal/rollback", settlesOnly + "the lost mark"},
		symptom: `an old disk serves`,
	},
	{
		name:    "answer-settles-only-shards-that-it-is-about",
		test:    test{"internal/rollback", "TestAnAnswerAboutOneShardSettlesNothingForAnother"},
		symptom: `an old disk serves`,
	},
}
