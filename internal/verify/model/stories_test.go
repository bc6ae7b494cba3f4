package model

import (
	"fmt"
	"strings"
	"testing"
)

// rejoins returns the words for a whole rejoin in a placement.
func rejoins(record string, placement int, witnesses string) string {
	return fmt.Sprintf("%s begins in %d, %s, %[3]s, %[1]s asks, %[1]s joins", record, placement, reads(record, witnesses))
}

func reads(record, witnesses string) string { return each(witnesses, record+" reads %c") }

// wins returns the words for an election. The first of the voters is the candidate.
func wins(campaign string, term int, voters string) string {
	votes := each(voters[1:], "%c votes "+campaign)
	return fmt.Sprintf("%c stands as %s in %d, %s, %[2]s wins", voters[0], campaign, term, votes)
}

func commits(campaign string, term int, voters string) string {
	return wins(campaign, term, voters) + ", " + each(voters, "%c acks "+campaign)
}

func each(records, format string) string {
	var words []string
	for _, r := range records {
		words = append(words, fmt.Sprintf(format, r))
	}
	return strings.Join(words, ", ")
}

// stories are counterexamples, tidied by hand and told of five nodes. Each
// breaks a promise without its rules, and none with them.
var stories = []struct {
	name    string
	without Rule
	ending  Violation
	lines   []string
}{
	{"a vote is forgotten", VotesAreConfirmed, TwoLeaders, []string{
		"A stands as p in 2, B votes p",
		"B rolls back", rejoins("B", 0, "CDE"),
		"C votes p, p wins",
		wins("q", 2, "EBD"),
	}},
	{"the winner is a zombie", OwnVoteIsConfirmed, TwoLeaders, []string{
		"A stands as p in 2",
		"A rolls back", rejoins("A", 0, "CDE"),
		wins("q", 2, "ABCD"),
		"p wins",
	}},
	{"an acknowledgment outlives its record", TermIsRaised, LostWrite, []string{
		wins("p", 1, "ABC"), "B acks p",
		"B rolls back", rejoins("B", 0, "CDE"),
		"A acks p, C acks p",
	}},
	{"three rollbacks in turn", EpochsAreUnchanged, LostWrite, []string{
		commits("p", 1, "ABC"),
		"A rolls back, B rolls back",
		"A begins in 0", reads("A", "ABCDE"), reads("A", "ABDE"),
		rejoins("B", 0, "CDE"),
		"C rolls back",
		"A reads C, A asks, A joins",
	}},

	// The first two ended the design that seals the old record. Here a seal is a loss that is seen.
	{"the old shard is back from the dead", TermNamesPlacement, LostWrite, []string{
		"A moves", rejoins("F", 1, "BCD"),
		commits("p", 2, "ABC"),
	}},
	{"a rollback undoes the seal", TermNamesPlacement | RegistryIsAsked, LostWrite, []string{
		"A is lost, A moves", rejoins("F", 1, "BCD"),
		"A rolls back", rejoins("A", 0, "BCD"),
		commits("p", 3, "ABC"),
	}},
	{"the old record acknowledges in a new term", OnlyPlacedRecordsCount, LostWrite, []string{
		"A moves", rejoins("F", 1, "BCD"),
		wins("p", 12, "BCD"), "A acks p, B acks p, C acks p",
	}},
	{"the old record confirms a read", ReadsUseTermsPlacement, StaleRead, []string{
		"A moves", rejoins("F", 1, "BCD"),
		commits("p", 12, "BCD"),
		commits("q", 13, "DEF"),
	}},
	{"a witness forgets the move", RegistryIsAlwaysAsked, TwoLiveRecords, []string{
		"A moves, F begins in 1", reads("F", "BCD"), "F reads B",
		"B rolls back", rejoins("B", 0, "ACD"),
		"F reads C, F reads D, F asks, F joins",
	}},
	{"the old disks found a second group", RegistryIsAsked, TwoLiveRecords, []string{
		"A moves", rejoins("F", 1, "BCD"),
		"B moves", rejoins("G", 2, "CDF"),
		"C moves", rejoins("H", 3, "DFG"),
		"B is lost, C is lost, D rolls back",
		rejoins("B", 0, "BCDEA"),
	}},
	{"moves overtake a rejoin", RegistryIsAskedLast, LostWrite, []string{
		commits("p", 1, "ABC"),
		"A moves, B moves, G begins in 2",
		"C moves, C rolls back",
		reads("G", "FGCDE"), reads("G", "FGCDE"), "G asks, G joins",
	}},
	{"a move and two rollbacks", MoveCountsAsALoss, LostWrite, []string{
		commits("p", 1, "ABC"),
		"A moves, B rolls back, C rolls back",
		rejoins("F", 1, "FBCDE"),
	}},
}

func TestStories(t *testing.T) {
	sound := roomy(5, maxMoves)
	vocabulary := map[string]Step{}
	for _, st := range sound.Steps() {
		vocabulary[st.String()] = st
	}
	for _, told := range stories {
		t.Run(told.name, func(t *testing.T) {
			var story Story
			for words := range strings.SplitSeq(strings.Join(told.lines, ", "), ", ") {
				st, ok := vocabulary[words]
				if !ok {
					t.Fatalf("%q is no step", words)
				}
				story = append(story, st)
			}
			flawed := sound
			flawed.Without = told.without
			ending := flawed.Play(story)
			if ending != told.ending {
				t.Errorf("without the rule it ends in %v, not in %v", ending, told.ending)
			}
			ending = sound.Play(story)
			if ending != None {
				t.Errorf("with every rule it ends in %v", ending)
			}
		})
	}
}
