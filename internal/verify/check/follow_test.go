package check

import (
	"slices"
	"testing"

	h "github.com/ferrybook/mayfly/internal/verify/check/history"
)

// follow has a follower ask from an index while a call is under way, and be shown some writes.
func (s *story) follow(during string, from, next uint64, writes ...string) {
	var entries []h.Entry
	for _, name := range writes {
		entries = append(entries, *s.entry(name))
	}
	s.poll(during, from, next, entries...)
}

func (s *story) poll(during string, from, next uint64, entries ...h.Entry) {
	t := s.try(during)
	s.Polls = append(s.Polls, h.Poll{Start: t.Start, End: t.End, From: from, Next: next, Listing: h.ListingOf(entries)})
}

// The story's first writes are open at 2, reopen at 4, hold at 6 and taken at 8.
func TestFollowersAreHeldToTheLog(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*story)
		want   Promise
	}{
		{"all in order", func(s *story) { s.follow("hold", 1, 7, "open", "reopen", "hold") }, unbroken},
		{"a page that stops short", func(s *story) { s.follow("sell", 1, 3, "open") }, unbroken},
		{"nothing new", func(s *story) { s.follow("held", 7, 7) }, unbroken},
		{"nothing new but a tick", func(s *story) { next := s.entry("early").Answer.Index + 1; s.follow("lapsed", next, next) }, unbroken},
		{"nothing after the last write", func(s *story) { s.follow("gone", s.index+1, s.index+1) }, unbroken},

		{"a gap", func(s *story) { s.follow("hold", 1, 7, "open", "hold") }, NeverWrong},
		{"next skips a write", func(s *story) { s.follow("hold", 1, 7, "open", "reopen") }, NeverWrong},
		{"a write twice", func(s *story) { s.follow("hold", 3, 7, "open", "reopen", "hold") }, NeverWrong},
		{"out of order", func(s *story) { s.follow("hold", 1, 7, "reopen", "open", "hold") }, NeverWrong},
		{"next goes back", func(s *story) { s.follow("held", 7, 5) }, NeverWrong},
		{"another outcome", func(s *story) {
			e := *s.entry("taken")
			e.Answer.Code = h.SoldOut
			s.poll("taken", 7, 9, e)
		}, NeverWrong},
		{"an entry that was never committed", func(s *story) {
			s.poll("gone", s.index+1, s.index+2, h.Entry{Request: s.try("lost request").Request, Answer: h.Answer{Index: s.index + 1}})
		}, NeverWrong},

		{"an empty page after an acknowledgment", func(s *story) { s.follow("held", 5, 5) }, Linearizable},
		{"an entry that a later read lacks", func(s *story) {
			s.try("taken").Start = s.try("hold").Start
			s.follow("hold", 7, 9, "taken")
		}, Linearizable},
	} {
		s := good()
		c.change(s)
		report, err := Files(save(t, &s.Route), Options{})
		if err != nil {
			t.Fatal(err)
		}
		broken := Promise(slices.IndexFunc(report.Verdicts[:], func(v Verdict) bool { return v.Violations > 0 }))
		if broken != c.want {
			t.Errorf("%s: want promise %d broken (0 is none), got %+v", c.name, c.want+1, report.Verdicts)
		}
	}
}
