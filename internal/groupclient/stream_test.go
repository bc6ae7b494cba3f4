package groupclient

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func pageFrom(start, next uint64, size int) state.Outcome {
	page := state.Page{Next: next}
	for index := start; index < next; index++ {
		page.Decisions = append(page.Decisions, state.Decision{Index: index, Answer: make([]byte, size)})
	}
	return state.Outcome{Status: state.Decided, Index: start - 1, Answer: page.Encode()}
}

// reply answers the latest request.
func (f *followed) reply(o state.Outcome) {
	reply := mail.Reply{Group: three.ID, Serial: f.sent[len(f.sent)-1].Serial, Tag: f.sent[len(f.sent)-1].Tag, Verdict: mail.Answered, Outcome: o}
	f.loop.Turn(f.loop.Now(), 0, func() { f.Deliver(mail.Encode(&reply)) })
}

// watch makes one Tail after another from an index, and collects the indexes that they list.
func (f *followed) watch(from uint64) *[]uint64 {
	seen := new([]uint64)
	var next func()
	next = func() {
		f.Do(three, mail.Request{Verb: mail.Tail, From: from, Wait: time.Minute}, func(o state.Outcome, _ error) {
			if page, err := state.DecodePage(o.Answer); err == nil {
				for _, d := range page.Decisions {
					*seen = append(*seen, d.Index)
				}
				from = page.Next
				f.loop.Defer(next)
			}
		})
	}
	f.loop.Turn(f.loop.Now(), 0, next)
	return seen
}

func TestAStreamHasNoGapAndNoRepeat(t *testing.T) {
	for name, tc := range map[string]struct {
		pages    [][2]uint64
		requests []uint64
	}{
		"all is well":      {[][2]uint64{{5, 6}, {6, 8}, {8, 9}}, []uint64{5}},
		"a page is lost":   {[][2]uint64{{5, 6}, {8, 9}, {6, 9}}, []uint64{5, 6}},
		"a page is copied": {[][2]uint64{{5, 7}, {5, 7}, {7, 9}}, []uint64{5}},
		"pages overlap":    {[][2]uint64{{5, 7}, {5, 8}, {6, 9}}, []uint64{5}},
		"the lease ends":   {[][2]uint64{{5, 7}, {7, 7}, {7, 9}}, []uint64{5, 7}},
	} {
		f := newFollowed()
		callers := []*[]uint64{f.watch(5), f.watch(5), f.watch(7)}
		for _, p := range tc.pages {
			f.reply(pageFrom(p[0], p[1], 0))
		}
		for i, want := range [][]uint64{{5, 6, 7, 8}, {5, 6, 7, 8}, {7, 8}} {
			if !slices.Equal(*callers[i], want) {
				t.Errorf("%s: the caller has %v, want %v", name, *callers[i], want)
			}
		}
		if !slices.EqualFunc(f.sent, tc.requests, func(r *mail.Request, from uint64) bool { return r.Verb == mail.Tail && r.From == from }) {
			t.Errorf("%s: %d requests, want Tails from %v", name, len(f.sent), tc.requests)
		}
	}
}

func TestASlowCallerCostsTheStreamNothing(t *testing.T) {
	f := newFollowed()
	prompt := f.watch(5)
	for index := uint64(5); index < 1005; index++ {
		f.reply(pageFrom(index, index+1, 1000))
	}
	if s := f.groups[three.ID].streams[0]; s.size > keptBytes || len(*prompt) != 1000 {
		t.Errorf("it keeps %d bytes, and a prompt caller has %d decisions", s.size, len(*prompt))
	}
	if near := f.watch(1000); !slices.Equal(*near, []uint64{1000, 1001, 1002, 1003, 1004}) {
		t.Errorf("a caller near the end has %v", *near)
	}
	f.call(mail.Request{Verb: mail.Tail, From: 6, Wait: time.Second}, 1)
	if f.outcomes[0].Status != state.Behind || len(f.sent) != 1 {
		t.Errorf("a caller whose pages are gone has status %d, after %d requests", f.outcomes[0].Status, len(f.sent))
	}
}

func TestAStreamReadsABurstOnceForAll(t *testing.T) {
	f := newFollowed()
	a, b := f.watch(5), f.watch(5)
	f.reply(pageFrom(5, 6, 0))
	f.reply(state.Outcome{Status: state.Behind})
	f.reply(pageFrom(6, 9, 0))
	if len(*a) != 4 || len(*b) != 4 || !slices.Equal(f.verbs(), []mail.Verb{mail.Tail, mail.History, mail.Tail}) || f.sent[2].From != 9 {
		t.Errorf("callers have %v and %v, after %v", *a, *b, f.verbs())
	}
}

func TestACallerBeyondTheEndHoldsUpNobody(t *testing.T) {
	f := newFollowed()
	far, near := f.watch(1000), f.watch(5)
	f.reply(pageFrom(5, 7, 0))
	if len(*far) != 0 || len(*near) != 2 {
		t.Errorf("callers have %v and %v", *far, *near)
	}
}

func TestAStreamEndsWithItsCallers(t *testing.T) {
	f := newFollowed()
	f.call(mail.Request{Verb: mail.Tail, From: 5, Wait: time.Second}, 1)
	f.reply(pageFrom(5, 6, 0))
	f.pass(mail.Hold)
	f.reply(pageFrom(6, 6, 0))
	if _, pending := f.loop.Next(); pending || f.groups[three.ID].streams[0] != nil || len(f.sent) != 1 {
		t.Errorf("it goes on, after %v", f.verbs())
	}
}

func TestATailGoesOnWhileItsCallerTakesThePages(t *testing.T) {
	f := newFollowed()
	var taken, ended []uint64
	take := func(o state.Outcome) bool {
		if len(taken) < 2 {
			taken = append(taken, state.NextOfPage(o.Answer))
			return true
		}
		return false
	}
	f.loop.Turn(f.loop.Now(), 0, func() {
		f.Do(three, mail.Request{Verb: mail.Tail, From: 5, Wait: time.Minute, Take: take}, func(o state.Outcome, _ error) {
			page, _ := state.DecodePage(o.Answer)
			for _, d := range page.Decisions {
				ended = append(ended, d.Index)
			}
		})
	})
	for _, p := range [][2]uint64{{5, 6}, {5, 6}, {5, 8}, {8, 10}, {10, 11}} {
		f.reply(pageFrom(p[0], p[1], 0))
	}
	if !slices.Equal(taken, []uint64{6, 8}) || !slices.Equal(ended, []uint64{8, 9}) {
		t.Errorf("it took pages that end before %v, and ended with %v", taken, ended)
	}
}

// Otherwise a long turn would let more pages gather, each of which would make the next turn longer.
func TestACrowdIsOfferedOnePageATurn(t *testing.T) {
	const crowd = 100
	f, offered, ended := newFollowed(), 0, 0
	take := func(state.Outcome) bool { offered++; return true }
	f.loop.Turn(f.loop.Now()+time.Millisecond, 0, func() {
		for range crowd {
			f.Do(three, mail.Request{Verb: mail.Tail, From: 1, Wait: time.Minute, Take: take}, func(state.Outcome, error) { ended++ })
		}
	})
	for index := range uint64(50) {
		f.reply(pageFrom(index+1, index+2, 0))
	}
	if offered != crowd || ended != crowd {
		t.Errorf("%d callers were offered %d pages, and %d were left to ask again", crowd, offered, ended)
	}
}

// Bug DD1. The caller waits among a page's last indexes, which have no decisions, until that page is dropped.
func TestACallerThatIsBehindIsOfferedNoPage(t *testing.T) {
	f := newFollowed()
	f.watch(5)
	var offered, ended []state.Status
	take := func(o state.Outcome) bool { offered = append(offered, o.Status); return false }
	f.loop.Turn(f.loop.Now(), 0, func() {
		f.Do(three, mail.Request{Verb: mail.Tail, From: 7, Wait: time.Minute, Take: take}, func(o state.Outcome, _ error) { ended = append(ended, o.Status) })
	})
	first := pageFrom(5, 6, 0)
	page, _ := state.DecodePage(first.Answer)
	page.Next = 9
	first.Answer = page.Encode()
	f.reply(first)
	f.reply(pageFrom(9, 10, 2*keptBytes))
	if len(offered) > 0 || !slices.Equal(ended, []state.Status{state.Behind}) {
		t.Errorf("it was offered %v, and ended with %v", offered, ended)
	}
}
