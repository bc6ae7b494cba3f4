package guards

var journeyStories = test{"ferrybook/ledger", "TestJourneysKeepTheirPromises"}

// The guards of Ferrybook's journeys.
var journeyGuards = []guard{
	{
		name:    "only-a-message-moves-a-leg",
		test:    test{"ferrybook/ledger", "TestNoClientCanSendWhatAHomeDoes"},
		symptom: `freed unasked`,
	},
	{
		name:    "journey-is-sold-only-if-it-is-held",
		test:    journeyStories,
		symptom: `all or nothing|stale|came apart`,
	},
	{
		name:    "journey-is-held-only-with-every-vote",
		test:    test{simulator, "TestSeedsWithJourneys"},
		symptom: `all or nothing`,
	},
	{
		name:    "sale-looks-for-deleted-routes-first",
		test:    test{"ferrybook/api", "TestNoJourneyIsSoldOnceALegsRouteIsDeleted"},
		symptom: `journey_broken`,
	},
	{
		name:    "gateway-that-is-behind-asks-before-a-sale",
		test:    test{"ferrybook/api", "TestNoJourneyIsSoldOnceALegsRouteIsDeleted"},
		symptom: `journey_broken`,
	},
	{
		name:    "old-list-may-lack-a-deletion",
		test:    test{"internal/catalog", "TestAWatchKnowsWhetherItHasEveryDeletionThatIsAnswered"},
		symptom: `an old list is current`,
	},
	{
		name:    "cancellation-is-answered-once-its-homes-know",
		test:    test{"ferrybook/api", "TestACancellationIsAnsweredOnceItsHomesKnow"},
		symptom: `journey_broken`,
	},
	{
		name:    "cancellation-waits-for-its-homes-replies",
		test:    test{"ferrybook/ledger", "TestNoJourneyIsSoldOnceItsLegsCancellationIsAnswered"},
		symptom: `answered before its home knows`,
	},
	{
		name:    "no-sale-goes-ahead-of-word-of-a-cancellation",
		test:    test{"ferrybook/ledger", "TestNoJourneyIsSoldOnceItsLegsCancellationIsAnswered"},
		symptom: `the sale got journey_broken`,
	},
	{
		name:    "held-change-follows-its-kept-leg",
		test:    test{"ferrybook/ledger", "TestAHeldChangeIsReleasedWithALegThatItKeeps"},
		symptom: `a change outlives its kept leg`,
	},
	{
		name:    "lost-leg-ends-held-journey",
		test:    test{"ferrybook/ledger", "TestACancellationReachesEveryJourneyOfAFullSailing"},
		symptom: `the held one is held`,
	},
	{
		name:    "change-is-sold-only-while-old-journey-is",
		test:    journeyStories,
		symptom: `all or nothing|stale`,
	},
	{
		name:    "kept-leg-only-shrinks",
		test:    test{"ferrybook/ledger", "TestAChangeIsNotSoldIfWhatItKeepsHasChanged"},
		symptom: `want leg_refused`,
	},
	{
		name:    "leg-is-changed-only-through-its-journey",
		test:    journeyStories,
		symptom: `all or nothing|sold unasked`,
	},
	{
		name:    "leg-never-expires-by-itself",
		test:    test{"ferrybook/ledger", "TestALegOutlastsItsTimeWhileItsHomeIsDownAndIsFreedOnceThatIsDeleted"},
		symptom: `by itself`,
	},
	{
		name:    "held-leg-asks-its-home",
		test:    test{"ferrybook/ledger", "TestALegOutlastsItsTimeWhileItsHomeIsDownAndIsFreedOnceThatIsDeleted"},
		symptom: `held for ever`,
	},
	{
		name:    "held-leg-that-cannot-be-sold-is-released",
		test:    test{"ferrybook/ledger", "TestAHeldLegThatCannotBeSoldAsItsHomeWantsIsReleased"},
		symptom: `held for ever`,
	},
	{
		name:    "sold-orphan-keeps-its-seats",
		test:    test{"ferrybook/ledger", "TestALegOutlastsItsTimeWhileItsHomeIsDownAndIsFreedOnceThatIsDeleted"},
		symptom: `freed unasked`,
	},
	{
		name:    "sailing-with-held-leg-is-not-retired",
		test:    test{"ferrybook/ledger", "TestALegOutlastsItsTimeWhileItsHomeIsDownAndIsFreedOnceThatIsDeleted"},
		symptom: `want holds_live`,
	},
	{
		name:    "later-route-of-its-name-is-no-leg",
		test:    test{"ferrybook/ledger", "TestAnotherRouteOfALegsNameIsAStranger"},
		symptom: `stranger`,
	},
	{
		name:    "leg-only-moves-up",
		test:    journeyStories,
		symptom: `freed unasked`,
	},
	{
		name:    "leg-that-is-ahead-raises-its-journey",
		test:    test{"ferrybook/ledger", "TestAHomeThatIsBehindLearnsOfAChangeBeforeItTakesALegBack"},
		symptom: `is forgotten`,
	},
	{
		name:    "home-that-is-behind-takes-no-leg-back",
		test:    test{"ferrybook/ledger", "TestAHomeThatIsBehindLearnsOfAChangeBeforeItTakesALegBack"},
		symptom: `is forgotten`,
	},
	{
		name:    "home-rechecks-its-legs",
		test:    test{"ferrybook/ledger", "TestASetbackOfAFullSailingIsMended"},
		symptom: `setback of away`,
	},
	{
		name:    "leg-rechecks-its-home",
		test:    test{"ferrybook/ledger", "TestASetbackOfAFullSailingIsMended"},
		symptom: `setback of home`,
	},
	{
		name:    "refused-hold-stays-refused",
		test:    test{"ferrybook/ledger", "TestARefusedHoldKeepsNoSeatThoughItsLegIsAskedAgain"},
		symptom: `the hold is answered leg_refused, and leaves`,
	},
	{
		name:    "cancellation-tells-homes",
		test:    test{"ferrybook/ledger", "TestACancelledSailingIsRetiredOnlyOnceItsHomesAreTold"},
		symptom: `has not followed`,
	},
	{
		name:    "cancelled-sailing-tells-homes-before-it-is-retired",
		test:    test{"ferrybook/ledger", "TestACancelledSailingIsRetiredOnlyOnceItsHomesAreTold"},
		symptom: `has not followed`,
	},
	{
		name:    "only-last-reply-says-how-leg-stands",
		test:    test{"ferrybook/ledger", "TestALateReplyDoesNotUndoWordOfACancellation"},
		symptom: `has not followed`,
	},
	{
		name:    "cancelled-leg-is-never-written",
		test:    test{"ferrybook/ledger", "TestASaleThatRacesACancellationIsToldThatItsJourneyIsBroken"},
		symptom: `want leg_refused`,
	},
	{
		name:    "refused-hold-is-answered-once-its-seats-are-free",
		test:    test{"ferrybook/api", "TestARefusedHoldIsAnsweredOnceItsSeatsAreFree"},
		symptom: `still held`,
	},
	{
		name:    "journey-needs-its-right-over-each-route",
		test:    test{"ferrybook/api", "TestAJourneyNeedsItsRightOverEachRouteThatItTouches"},
		symptom: `want 403`,
	},
}
