package check

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	h "github.com/ferrybook/mayfly/internal/verify/check/history"
)

// whole is the good story with an answer to every write.
func whole() *story {
	s := good()
	answer := s.entry("lost answer").Answer
	answer.Party, answer.State, answer.Expires = 7, h.Held, answer.At+1000
	s.try("lost answer").Answer = answer
	s.try("lost request").Answer.Status, s.try("lost request").GaveUp = 429, true
	return s
}

func TestMissingEvidenceIsNeverKept(t *testing.T) {
	all := []Promise{Saved, Linearizable, OneLeader, AtMostOnce, NeverWrong}
	for _, c := range []struct {
		name      string
		change    func(*story)
		unchecked []Promise
	}{
		{"nothing is missing", func(*story) {}, nil},
		{"an empty history", func(s *story) { s.Tries, s.Entries, s.Pages = nil, nil, nil }, all},
		{"a logged write was never answered", func(s *story) { s.try("lost answer").Answer = h.Answer{} }, all},
		{"a write timed out for good", func(s *story) { s.try("lost request").Answer.Status = 504 }, all},
		{"a write was refused for as long as it was tried", func(s *story) { s.try("lost request").GaveUp = false }, all},
		{"the log was never read", func(s *story) { s.Entries, s.Pages = nil, nil }, all},
		{"the whole log was trimmed", func(s *story) { s.Entries, s.Pages = nil, s.Pages[1:] }, all},
		{"the log's start was trimmed", func(s *story) { s.trim("open", false) }, all},
		{"the log's end was not found", func(s *story) { s.Pages = s.Pages[:1] }, all},
		{"the log was read before the last call ended", func(s *story) { s.try("gone").End = s.now + 1 }, all},
		{"no leader was watched", func(s *story) { s.Sightings = nil }, []Promise{OneLeader}},
		{"no write was repeated", func(s *story) { s.try("retry").Answer = h.Answer{} }, []Promise{AtMostOnce}},
		{"the sailing is older than the log", func(s *story) { s.trim("reopen", true) }, []Promise{NeverWrong}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := whole()
			c.change(s)
			report, err := Files(save(t, &s.Route), Options{})
			if err != nil {
				t.Fatal(err)
			}
			var text strings.Builder
			report.Print(&text)
			data, _ := json.Marshal(report)
			for _, p := range all {
				want := Kept
				if slices.Contains(c.unchecked, p) {
					want = NotChecked
				}
				if got := report.Status(p); got != want {
					t.Errorf("promise %d is %s, want %s:\n%s", p+1, got, want, &text)
				}
			}
			for _, shown := range []string{text.String(), string(data)} {
				if n := strings.Count(shown, string(Kept)); n != len(all)-len(c.unchecked) {
					t.Errorf("%d promises are shown as kept:\n%s", n, shown)
				}
			}
			if err := report.Err(); errors.Is(err, ErrNotChecked) != (c.unchecked != nil) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

func TestWhatOnlyAFaultCanTestIsNamed(t *testing.T) {
	report := checkRoute(&whole().Route, Options{}).report
	for _, want := range []int{2, 0} {
		var text strings.Builder
		report.Print(&text)
		if strings.Count(text.String(), "not checked: ") != want {
			t.Errorf("want %d halves of promises named as not checked:\n%s", want, &text)
		}
		report.Merge(&Report{Recoveries: 1, Zombies: 1})
	}
}
