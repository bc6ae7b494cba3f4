package bucket

import "testing"

func TestTheFenceKeepsItsPromises(t *testing.T) {
	for _, m := range []Model{{Writes: []uint8{5, 1}}, {Writes: []uint8{3, 2, 0}}} {
		v, story, states := m.Search()
		if v != "" || states < 1000 {
			t.Errorf("%+v, after %d states: %s: %v", m, states, v, story)
		}
		t.Logf("%+v has %d states", m, states)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for rule := SlotsAreCreatedOnce; rule <= ReadsShowOnlyConfirmed; rule <<= 1 {
		m := Model{Without: rule, Writes: []uint8{4, 1}}
		v, story, states := m.Search()
		if v == "" {
			t.Errorf("without rule %b, none of %d states breaks a promise", rule, states)
		}
		t.Logf("without rule %b, after %d steps: %s", rule, len(story), v)
	}
}
