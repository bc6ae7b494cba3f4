package model

import (
	"flag"
	"fmt"
	"testing"
)

var (
	// -deep searches millions of schedules. It is off because it takes about 18 CPU-minutes, for a second. Use it
	// after a change to the rules of rejoining. See journal/decisions/rejoin.md.
	deep      = flag.Bool("deep", false, "search for minutes, and for the rare violations too")
	schedules = flag.Int("schedules", 4000, "how many random schedules each model gets, without -deep")
	first     = flag.Uint64("first", 0, "the seed of the first schedule of the real protocol")
)

// roomy returns the widest bounds that there are.
func roomy(nodes, moves int) Model {
	return Model{Nodes: nodes, Terms: 8 + 4*moves, Campaigns: maxCampaigns, Faults: 12, Moves: moves}
}

func describe(m Model) string {
	return fmt.Sprintf("nodes=%d,terms=%d,campaigns=%d,faults=%d,moves=%d,strays=%v,memos=%v,catalog=%v", m.Nodes, m.Terms, m.Campaigns, m.Faults, m.Moves, m.Strays, m.SavedTails, m.Catalog)
}

func TestRandomSchedulesBreakNoPromise(t *testing.T) {
	schedules := *schedules
	if *deep {
		schedules = 4_000_000
	}
	var models []Model
	for _, m := range []Model{roomy(3, 0), roomy(5, 0), roomy(3, maxMoves), roomy(5, maxMoves)} {
		withStrays := m
		withStrays.Strays = true
		models = append(models, m, withStrays)
		if withSavedTails := withStrays; m.Moves == 0 {
			withSavedTails.SavedTails = true
			models = append(models, withSavedTails)
		} else {
			m.Catalog = true
			models = append(models, m)
		}
	}
	for _, m := range models {
		t.Run(describe(m), func(t *testing.T) {
			t.Parallel()
			found := m.Sample(*first, schedules)
			t.Logf("%d schedules, %d steps", found.Schedules, found.States)
			if found.Violation != None {
				t.Errorf("%v: %v", found.Violation, found.Story)
			}
		})
	}
}

func TestNoStateBreaksAPromise(t *testing.T) {
	models := []Model{
		{Nodes: 3, Terms: 1, Campaigns: 1, Faults: 1},
		{Nodes: 3, Terms: 1, Campaigns: 1, Faults: 1, SavedTails: true},
		{Nodes: 3, Terms: 1, Campaigns: 1, Moves: 1},
	}
	if *deep {
		models = []Model{
			{Nodes: 3, Terms: 2, Campaigns: 2, Faults: 1},
			{Nodes: 3, Terms: 2, Campaigns: 2, Faults: 1, SavedTails: true},
			{Nodes: 3, Terms: 2, Campaigns: 2, Moves: 1},
			{Nodes: 3, Terms: 1, Campaigns: 1, Faults: 1, Moves: 1},
			{Nodes: 5, Terms: 1, Campaigns: 1, Moves: 1},
		}
	}
	for _, m := range models {
		t.Run(describe(m), func(t *testing.T) {
			t.Parallel()
			found := m.Exhaust()
			t.Logf("%d states", found.States)
			if found.Violation != None {
				t.Errorf("%v: %v", found.Violation, found.Story)
			}
		})
	}
}

func TestExhaustFindsAViolation(t *testing.T) {
	m := Model{Without: LogIsCopied, Nodes: 3, Terms: 2, Campaigns: 1, Faults: 1}
	found := m.Exhaust()
	if found.Violation != LostWrite || m.Play(found.Story) != LostWrite {
		t.Errorf("found %v: %v", found.Violation, found.Story)
	}
}

// removals has each rule, and the size of group in which to search without it.
var removals = []struct {
	rule  Rule
	name  string
	nodes int
	rare  bool // it takes too many schedules, so only its story is played unless -deep is given
}{
	{SuspectsDoNotVote, "suspects do not vote", 5, false},
	{SuspectsDoNotAcknowledge, "suspects do not acknowledge", 5, false},
	{SuspectsConfirmNoRead, "suspects confirm no read", 5, false},
	{WitnessesAreTrusted, "witnesses are trusted", 5, false},
	{EveryRecordWillDo, "every record will do", 5, false},
	{EpochsAreUnchanged, "epochs are unchanged", 5, true},
	{LostMajorityStops, "a lost majority stops", 3, false},
	{TermIsRaised, "the term is raised", 5, false},
	{WitnessesShowTheTerm, "witnesses show the term", 5, false},
	{LogIsCopied, "the log is copied", 5, false},
	{LogIsFromSecondRead, "the log is from the second read", 5, false},
	{LostLogsAreNotTaken, "lost logs are not taken", 5, false},
	{LostSnapshotsAreNotKept, "lost snapshots are not kept", 3, false},
	{VotesAreConfirmed, "votes are confirmed", 3, false},
	{OwnVoteIsConfirmed, "the own vote is confirmed", 3, false},
	{OnlyAMinorityRollsBack, "only a minority rolls back", 5, false},

	{TermNamesPlacement, "a term names a placement", 5, false},
	{OnlyPlacedRecordsCount, "only placed records count", 5, false},
	{ReadsUseTermsPlacement, "reads use the term's placement", 5, false},
	{NewRecordRejoins, "the new record rejoins", 5, false},
	{RegistryIsAsked, "the registry is asked", 3, false},
	{PlacementRaisesTerm, "a placement raises the term", 3, false},
	{NewRecordIsNoWitness, "the new record is no witness", 3, false},
	{OldRecordIsClosed, "the old record is closed", 3, false},
	{OnlyWholeRecordsVouch, "only whole records vouch", 3, false},
	{InheritedRecordIsNoWitness, "an inherited record is no witness", 3, false},
	{CatalogElectsFirst, "the catalog elects first", 3, false},
	{RetiredSeedsCount, "retired seeds count", 3, false},
}

func TestNoRuleCanBeRemoved(t *testing.T) {
	var removed Rule
	for _, removal := range removals {
		removed |= removal.rule
		if removal.rare && !*deep {
			continue
		}
		t.Run(removal.name, func(t *testing.T) {
			m := roomy(removal.nodes, 0)
			if removal.rule&movingRules != 0 {
				m.Moves = maxMoves
			}
			m.Catalog = removal.rule&(CatalogElectsFirst|InheritedRecordIsNoWitness|RetiredSeedsCount) != 0
			m.Without, m.Strays = removal.rule, removal.rule&(LostLogsAreNotTaken|LostSnapshotsAreNotKept) != 0
			found := m.Sample(0, 1_000_000)
			t.Logf("%v after %d schedules: %v", found.Violation, found.Schedules, found.Story)
			if found.Violation == None {
				t.Error("nothing goes wrong without it")
			}
		})
	}
	if removed != allRules {
		t.Errorf("the rules %b are never removed", allRules&^removed)
	}
}
