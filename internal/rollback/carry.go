package rollback

import (
	"iter"
	"slices"
	"time"
)

// A busy cluster's rounds overlap, and ask the same machines about the same shards. So each is another try for those before
// it: its answers settle them too, and they need not soon repeat their questions to a machine that may only be held up.

// standings are some of a poll's, by their places.
type standings uint64

func (p *poll) all() standings { return 1<<len(p.Standings) - 1 }

// covers reports whether a machine's answer for a standing will do for one that it was asked about earlier.
func (s *Standing) covers(earlier *Standing) bool {
	//guard:answer-settles-no-question-about-another-run s.Run == earlier.Run => true
	//guard:answer-settles-no-question-about-another-life slices.Contains(s.Follows, earlier.Mark) => true
	return s.Shard == earlier.Shard && s.Run == earlier.Run && (s.Mark == earlier.Mark || slices.Contains(s.Follows, earlier.Mark))
}

// covered yields the place of each of an earlier poll's standings that p covers, and the place of p's own. Both are in the order of their shards.
func (p *poll) covered(e *poll) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		own := 0
		for i := range e.Standings {
			for own < len(p.Standings)-1 && p.Standings[own].Shard < e.Standings[i].Shard {
				own++
			}
			if own < len(p.Standings) && p.Standings[own].covers(&e.Standings[i]) && !yield(i, own) {
				return
			}
		}
	}
}

// carry has a poll that is beginning stand in for one that is open, as far as it can.
func (p *poll) carry(e *poll) {
	if e.Duty != p.Duty || e.Section != p.Section || e.Sections != p.Sections ||
		!slices.EqualFunc(e.to, p.to, func(a, b slot) bool { return a.peer == b.peer }) {
		return
	}
	var some standings
	for i := range p.covered(e) {
		some |= 1 << i
	}
	if e.carried |= some; some != 0 {
		p.earlier = append(p.earlier, e)
	}
}

// settleEarlier gives the answer of the machine in some place to the polls that p carries.
func (p *poll) settleEarlier(now time.Duration, place int, a *Answer) {
	for _, e := range p.earlier {
		s := &e.to[place]
		if s.ended {
			continue
		}
		for i, own := range p.covered(e) {
			//guard:answer-that-settles-earlier-question-brings-its-finding a.Findings[own] => Finding{}
			//guard:shard-is-shown-standing-that-stood-in-for-its-own p.Standings[own].asFinding() => Finding{}
			e.found[i] = e.found[i].join(a.Findings[own]).join(p.Standings[own].asFinding())
			s.answeredLater |= 1 << i
		}
		//guard:answer-settles-only-shards-that-it-is-about s.answeredLater == e.all() => true
		if s.answeredLater == e.all() {
			e.take(now, s, a)
		}
	}
}

// asFinding is for a shard in whose place the standing has gone round. It may have been that of the shard's other life.
func (s *Standing) asFinding() Finding { return Finding{Count: s.Count, High: s.Mark} }
