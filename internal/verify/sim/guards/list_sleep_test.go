package guards

// The guards of routes that sleep.
var sleepGuards = []guard{
	{
		name:    "sleeper-is-checked-after-its-stragglers",
		test:    test{"internal/verify/sim", "TestATimerFiresThatWasSetLongAfterTheOrderToSleep"},
		symptom: `the timer fires`,
	},
	{
		name:    "alarms-follow-keepers-clock-that-is-set-right",
		test:    test{"internal/verify/sim", "TestAKeepersWrongClockDelaysNoSleepersTimer"},
		symptom: `the timer fires`,
	},
	{
		name:    "keepers-outvote-one-keepers-clock",
		test:    test{"internal/verify/sim", "TestAKeepersWrongClockDelaysNoSleepersTimer"},
		symptom: `the timer fires`,
	},
	{
		name:    "group-stays-awake-where-sleep-would-stop-its-time",
		test:    test{"internal/verify/sim", "TestLoggedTimeThatIsAheadRunsOnAcrossSleep"},
		symptom: `a hold is held`,
	},
	{
		name:    "logged-time-that-is-ahead-runs-on-between-leaders",
		test:    test{"internal/verify/sim", "TestLoggedTimeThatIsAheadRunsOnAcrossSleep"},
		symptom: `a hold is held`,
	},
	{
		name:    "keeper-that-abstains-recalls-nothing-from-dynamic-crews",
		test:    test{"internal/verify/sim", "TestAKeeperThatAbstainsSendsAwayNoNodeOfItsStandIn"},
		symptom: `has no answer`,
	},
	{
		name:    "keeper-that-abstains-shows-no-sleeper-as-down",
		test:    test{"internal/verify/sim", "TestAKeeperThatAbstainsTakesNoSleeperOfItsStandInForDown"},
		symptom: `routes as down`,
	},
	{
		name:    "no-dynamic-crew-is-opened-that-has-no-room",
		test:    test{"internal/verify/sim", "TestWhereTheRoomIsKnownNoSleeperWaitsForARefusal"},
		symptom: `a sleeper's record has rejoined|has no answer`,
	},
	{
		name:    "sleeper-is-woken-for-a-record-that-is-behind",
		test:    test{"internal/verify/sim", "TestASleepersRecordCatchesUpAfterItsShardWasCutOff"},
		symptom: `the name has left the record that was behind`,
	},
	{
		name:    "sleepers-are-checked-when-another-keeper-is-heard-again",
		test:    test{"internal/verify/sim", "TestATimerFiresThatWasSetWhileItsKeeperHeardOnlyItself"},
		symptom: `the timer fires`,
	},
	{
		name:    "new-keeper-lets-routes-sleep-no-sooner-than-the-rest",
		test:    test{"internal/verify/sim", "TestRoutesServeWhileTheLastKeeperIsToldToLetThemSleep"},
		symptom: `elections, after a keeper was given|has no answer`,
	},
	{
		name:    "routes-that-are-down-give-other-sleepers-their-turn",
		test:    test{"internal/verify/sim", "TestRoutesThatAreDownDoNotHoldUpTheRounds"},
		symptom: `the routes that do without it have rejoined`,
	},
	{
		name:    "sleepers-note-keeps-its-alarms",
		test:    test{"internal/verify/sim", "TestRoutesWithAlarmsGiveWayAndKeepTheirAlarms"},
		symptom: `keeper shows`,
	},
	{
		name:    "seat-without-workers-yields-to-a-rivals-sleeper",
		test:    test{"internal/verify/sim", "TestAKeeperThatStartsNoWorkerLetsAnotherWakeRoutes"},
		symptom: `has no answer`,
	},
	{
		name:    "sleeper-answers-only-follower-at-its-end",
		test:    test{"internal/groupclient", "TestASleepersProofServesOnlyThoseItWasAskedFor"},
		symptom: `is behind is told that the log ends`,
	},
	{
		name:    "sleeper-is-proved-only-to-earlier-followers",
		test:    test{"internal/groupclient", "TestASleepersProofServesOnlyThoseItWasAskedFor"},
		symptom: `an old proof has served a later follower`,
	},
	{
		name:    "group-client-remembers-last-write-of-sleeper",
		test:    test{"internal/groupclient", "TestOfASleeperOnlyTheLastWriteIsRemembered"},
		symptom: `the last write is forgotten`,
	},
	{
		name:    "suspect-record-proves-no-sleeper",
		test:    test{"internal/records", "TestWhichRecordsVouchForASleepersEnd"},
		symptom: `vouches after a restart`,
	},
	{
		name:    "later-term-refutes-sleeper",
		test:    test{"internal/records", "TestWhichRecordsVouchForASleepersEnd"},
		symptom: `vouches after a later term`,
	},
	{
		name:    "later-entry-refutes-sleeper",
		test:    test{"internal/records", "TestWhichRecordsVouchForASleepersEnd"},
		symptom: `vouches after a later entry`,
	},
	{
		name:    "sleeper-is-proved-by-a-majority",
		test:    test{"internal/verify/sim", "TestAKeepersBeliefDoesNotEndASleepersLog"},
		symptom: `which was acknowledged before it began`,
	},
	{
		name:    "route-does-not-sleep-while-a-record-rejoins",
		test:    test{"internal/verify/sim", "TestARouteStaysAwakeUntilItsRecordHasRejoined"},
		symptom: `sleeps with a suspect record`,
	},
	{
		name:    "sleeper-is-checked-for-a-write-that-raced",
		test:    test{"internal/verify/sim", "TestATimerThatRacesWithSleepFires"},
		symptom: `the timer fires`,
	},
	{
		name:    "sleepers-note-holds-only-for-its-own-log",
		test:    test{"internal/verify/sim", "TestATimerThatRacesWithSleepFires"},
		symptom: `the timer fires`,
	},
	{
		name:    "sleeper-is-woken-for-its-timers",
		test:    test{"internal/verify/sim", "TestATimerWakesItsRoute"},
		symptom: `the timer fires`,
	},
	{
		name:    "sleeper-flushes-what-it-must-erase",
		test:    test{"internal/node/rsm", "TestADeletedRangeIsErasedAsSoonInAGroupThatSleeps"},
		symptom: `no work is due for`,
	},
	{
		name:    "sleeper-is-woken-to-trim-its-history",
		test:    test{"internal/verify/sim", "TestASleeperGivesUpItsHistoryInTime"},
		symptom: `the name is still stored`,
	},
	{
		name:    "node-deletes-its-garbage-before-it-sleeps",
		test:    test{"internal/verify/sim", "TestASleeperGivesUpItsHistoryInTime"},
		symptom: `the name is still stored`,
	},
	{
		name:    "sleepers-are-checked-when-their-shard-restarts",
		test:    test{"internal/verify/sim", "TestSleepersRejoinAFewAtATime"},
		symptom: `every record has rejoined`,
	},
	{
		name:    "sleeper-is-woken-to-finish-a-move",
		test:    test{"internal/verify/sim", "TestASleepersRecordIsMoved"},
		symptom: `the new record has joined`,
	},
	{
		name:    "node-that-falls-asleep-does-not-pass-for-woken",
		test:    test{"internal/verify/sim", "TestACallThatRacesWithSleepCostsNoWorker"},
		symptom: `workers were replaced|has no answer`,
	},
}
