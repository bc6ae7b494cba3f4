package frames

import "testing"

func TestFramesKeepTheirPromises(t *testing.T) {
	for _, m := range []Model{{Entry: true}, {Reads: 2}} {
		v, story, states := m.Search()
		if v != "" || states < 1000 {
			t.Errorf("%+v, after %d states: %s: %v", m, states, v, story)
		}
		t.Logf("%+v has %d states", m, states)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, m := range []Model{
		{Without: EachPartIsFenced, Entry: true},
		{Without: BootFences, Entry: true},
		{Without: CopyWaitsForFirst, Entry: true},
		{Without: EachPartIsFenced, Reads: 1},
		{Without: BootFences, Reads: 1},
		{Without: CopyWaitsForFirst, Reads: 1},
		{Without: ProofWaitsForTest, Reads: 1},
		{Without: TestFollowsQuestion, Reads: 2},
		{Without: LaterTermGivesNoProof, Reads: 1},
		{Without: ProofNamesItsRead, Reads: 2},
	} {
		want := StaleRead
		if m.Entry {
			want = LostWrite
		}
		if v, _, states := m.Search(); v != want {
			t.Errorf("%+v ends with %q, after %d states", m, v, states)
		}
	}
}
