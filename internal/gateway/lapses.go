package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A lapse is a change that time alone makes, such as a hold's expiry. It is in no log. So a follower keeps the
// items that are due, asks the leader about them when their time has come, and tells of those that have lapsed.
// Its clock only says when to ask.

const (
	lapseEvery = 2 * time.Second // at most, since each look is a read, and may log the time
	// A look's lapses go out together, before one position. These bound it, but for lapses of one instant.
	maxLapses = 10_000
	lookBytes = 8 << 20
	lookLanes = 4 // requests at once, since each may wait for the store
)

type lapses struct {
	dues  map[state.Name]due // the items whose lapses the consumer is owed
	known bool               // it has them all. After a position it has only the later ones, until it has read the rest
	// lateChanged says that the position's list of late items is out of date.
	lateChanged bool
	// No lapse that the consumer has had was due after lastTold. So its positions may say any time from that one to
	// lapsed, and list what it is owed up to there. They say marked, which is the earlier if that may make the list shorter.
	lastTold, marked int64

	at     int64     // the latest logged time that the route has shown
	heard  time.Time // and when
	notYet time.Time // before which there is no other look
	most   int       // items in the next

	term              uint64 // of the route's leader, when it last said where its log ends
	insists, insisted bool   // the next look may wake the route, and the last one might: see noteTerm

	looking chan *look // while one is under way, which holds up no change
	looked  *look      // its result, until the changes up to its index have been sent
}

type due struct {
	at    int64
	asked bool // by the look that is under way, and the item has not changed since
}

// A look is what a leader has said of the items that were due up to a time.
type look struct {
	upto    int64
	items   []state.Change
	size    int    // of those, in bytes
	index   uint64 // of its latest answer
	at      int64  // likewise
	changes []byte // that its first has too

	// It has failed if it has any of these.
	err     error
	trouble string
	fit     int // how many items it should have asked for
}

func (l *look) failed() bool { return l.err != nil || l.trouble != "" || l.fit > 0 }

// tell is shown a logged time.
func (l *lapses) tell(at int64) {
	if at > l.at {
		l.at, l.heard = at, time.Now()
	}
}

// now returns about what the logged time would be. The last that was shown may be old, and this gateway's clock behind.
func (l *lapses) now() int64 {
	if l.at == 0 {
		return time.Now().UnixMilli()
	}
	return max(time.Now().UnixMilli(), l.at+time.Since(l.heard).Milliseconds())
}

// noteTerm is told of each word of the log's end. A route that wakes has a new term, and owes the lapses that fell due in
// its sleep. It may be asleep again before it is asked, so that look wakes it. But two in a row do not, or it might never rest.
func (f *follower) noteTerm(term uint64) {
	if f.term != 0 && term != f.term && f.earliest != 0 && f.earliest <= f.now() {
		f.notYet, f.insists = time.Time{}, !f.insisted
	}
	f.term = term
}

// track is shown each state of an item that is sent.
func (f *follower) track(c *state.Change) {
	if c.Kind == state.ItemSet && c.Due != 0 {
		f.owe(c.Name, c.Due)
	} else {
		f.settle(c.Name)
	}
	if c.Kind == state.ItemLapsed {
		//guard:position-covers-every-lapse-that-was-told skip
		f.lastTold = max(f.lastTold, min(c.Due, f.lapsed))
		f.lateChanged = f.lateChanged || f.lastTold > f.marked
	}
}

func (f *follower) owe(n state.Name, at int64) {
	f.settle(n)
	both := string(append(append(make([]byte, 0, 128), n.Scope...), n.Key...)) // they point into a page
	if n.Scope, n.Key = both[:len(n.Scope)], both[len(n.Scope):]; f.earliest == 0 {
		f.earliest, f.least = at, n.Key
	}
	f.dues[n], f.earliest, f.least = due{at: at}, min(f.earliest, at), min(f.least, n.Key)
	f.lateChanged = f.lateChanged || at <= f.marked
}

func (f *follower) settle(n state.Name) {
	if d, ok := f.dues[n]; ok {
		delete(f.dues, n)
		f.lateChanged = f.lateChanged || d.at <= f.marked
	}
	if f.known && len(f.dues) == 0 {
		f.earliest, f.least = 0, ""
	}
}

// listLate brings the position's late items up to date.
func (f *follower) listLate() {
	if !f.lateChanged {
		return
	}
	f.lateChanged = false
	if f.listLateUpto(f.lapsed); len(f.late) > 0 {
		f.listLateUpto(f.lastTold)
	}
}

func (f *follower) listLateUpto(upto int64) {
	f.late, f.marked = nil, upto
	for n, d := range f.dues {
		//guard:position-lists-lapses-that-are-put-off false
		if d.at <= upto {
			if f.late = append(f.late, lateItem{n, d.at}); len(f.late) > maxLate {
				break
			}
		}
	}
}

// untilLook returns how long it is until the next look, if one is to come.
func (f *follower) untilLook() (_ time.Duration, comes bool) {
	if f.earliest == 0 || f.looking != nil {
		return 0, false
	}
	wait := time.Duration(min(max(f.earliest-f.now(), 0), time.Hour.Milliseconds())) * time.Millisecond
	return max(wait, time.Until(f.notYet)), true
}

// setAlarm sees to it that the timer rings by the time that a look is due.
func (f *follower) setAlarm() {
	if wait, comes := f.untilLook(); comes {
		if now := time.Now(); !f.ringsAt.After(now) || now.Add(wait+leastPause).Before(f.ringsAt) {
			f.timer.Reset(wait)
			f.ringsAt = now.Add(wait)
		}
	}
}

// tendLapses begins a look or ends one, if it is time for that.
func (f *follower) tendLapses(ctx context.Context) error {
	if f.looked == nil {
		select {
		case f.looked = <-f.looking:
		default:
		}
	}
	if f.looked != nil {
		return f.endLook(ctx)
	}
	if wait, comes := f.untilLook(); !comes || wait > 0 {
		return nil
	}
	f.notYet, f.insists, f.insisted = time.Now().Add(lapseEvery), false, f.insists
	if !f.known {
		if err := f.learnDues(ctx); err == groupclient.ErrAsleep {
			return nil
		} else if err != nil {
			return err
		}
	}
	f.beginLook(ctx)
	return nil
}

// learnDues finds the items that were due at the position from which the follower has begun.
func (f *follower) learnDues(ctx context.Context) error {
	for v, more := (state.View{Kind: state.ViewDue, Least: f.least, Since: f.lapsed}), true; more; {
		sight, items, err := f.look(ctx, v, !f.insisted)
		if err != nil {
			return err
		}
		for i := range items {
			if c := &items[i]; f.has(c.Name) {
				f.owe(c.Name, c.Due)
			}
		}
		v, more = rest(v, sight)
	}
	f.known = true
	return nil
}

func (f *follower) beginLook(ctx context.Context) {
	upto := max(f.now(), f.lapsed)
	var times []int64
	f.earliest, f.least = 0, ""
	for n, d := range f.dues {
		if f.earliest == 0 {
			f.earliest, f.least = d.at, n.Key
		}
		if f.earliest, f.least = min(f.earliest, d.at), min(f.least, n.Key); f.lapsed < d.at && d.at <= upto {
			times = append(times, d.at)
		}
	}
	if f.earliest == 0 || f.earliest > upto {
		return
	}
	most := f.most
	if f.most = min(2*most, maxLapses); len(times) > most {
		slices.Sort(times)
		upto, f.notYet = times[most], time.Time{}
	}
	v := state.View{Kind: state.ViewNames}
	for n, d := range f.dues {
		if d.asked = d.at <= upto; d.asked {
			v.Names = append(v.Names, n)
		}
		f.dues[n] = d
	}
	sortNames(v.Names)
	looking, r := make(chan *look, 1), mail.Request{From: f.next, End: f.end, Recheck: !f.insisted}
	f.looking = looking
	f.feed.followers.Go(func() { looking <- f.lookAt(ctx, v, upto, most, r) })
}

func sortNames(names []state.Name) {
	slices.SortFunc(names, func(a, b state.Name) int { return cmp.Or(cmp.Compare(a.Scope, b.Scope), cmp.Compare(a.Key, b.Key)) })
}

// lookAt runs beside the follower, with requests like a given one. Most looks take only one, which
// waits for no turn, and asks for the changes from an index on too. The rest of a long one is read in lanes.
func (f *follower) lookAt(ctx context.Context, v state.View, upto int64, most int, like mail.Request) *look {
	most = min(most, len(v.Names))
	l := &look{upto: upto}
	v, more := f.lookOn(ctx, l, v, most, like, false)
	if !more {
		return l
	}
	like.From = 0
	var lanes []*look
	var reading sync.WaitGroup
	for names := range slices.Chunk(v.Names, 1+len(v.Names)/lookLanes) {
		lane := &look{upto: upto}
		lanes = append(lanes, lane)
		reading.Go(func() {
			for v, more := (state.View{Kind: state.ViewNames, Names: names}), true; more; {
				v, more = f.lookOn(ctx, lane, v, most, like, true)
			}
		})
	}
	reading.Wait()
	for _, lane := range lanes {
		if lane.failed() {
			return lane
		}
		l.upto, l.index, l.at = min(l.upto, lane.upto), max(l.index, lane.index), max(l.at, lane.at)
		l.items = append(l.items, lane.items...)
	}
	return l
}

// lookOn adds one page to a look, and returns the rest of the view unless it has failed.
// It does if so many items as the most would take too many bytes, to judge by those that it has.
func (f *follower) lookOn(ctx context.Context, l *look, v state.View, most int, r mail.Request, large bool) (_ state.View, more bool) {
	r.Body = firstPart(v).Encode()
	o, err := f.try(ctx, r, large, r.End)
	for wait := leastPause; (err == groupclient.ErrBusy || err == errOverloaded) && pause(ctx, wait) == nil; wait = min(2*wait, mostPause) {
		o, err = f.try(ctx, r, large, r.End) // or a long look would never end while any share of requests is refused
	}
	sight, items, bad := sightOf(o)
	switch {
	case err != nil:
		l.err = err
	case o.Status == state.Trimmed:
		l.err = errUndone
	case o.Status != state.Decided:
		l.trouble = cmp.Or(string(o.Answer), unreadableAnswer)
	case bad != nil:
		l.trouble = unreadableAnswer
	default:
		// A page whose items have all lapsed has no need to log the time, so its own may be old.
		if slices.ContainsFunc(items, func(c state.Change) bool { return c.Kind != state.ItemLapsed }) {
			l.upto = min(l.upto, o.At)
		}
		l.index, l.at, l.changes = o.Index, o.At, sight.Changes
		l.items, l.size = append(l.items, items...), l.size+len(sight.Items)
		v, more = rest(v, sight)
		if fit := 1 + len(l.items)*(lookBytes/2)/max(l.size, 1); more && len(l.items) > 0 && 2*fit < most {
			l.fit = fit
		}
	}
	return v, more && !l.failed()
}

// endLook tells of the lapses that a look has found, once the changes before them have been sent.
func (f *follower) endLook(ctx context.Context) error {
	l := f.looked
	if l.failed() {
		if f.looking, f.looked = nil, nil; f.notYet.IsZero() {
			f.notYet = time.Now().Add(mostPause / 4)
		}
		switch {
		case l.fit > 0:
			f.most, f.notYet = l.fit, time.Time{}
		case l.trouble != "":
			f.complain(ctx, l.trouble)
		case l.err == errUndone:
			f.behind = true // which finds out whether the position is
		}
		return nil
	}
	if changes := l.changes; changes != nil {
		l.changes = nil
		if err := f.take(ctx, changes, math.MaxInt64); err != nil {
			return err
		}
	}
	//guard:lapse-follows-changes-before-it false
	if f.next <= l.index {
		f.behind = true
		return nil
	}
	f.looking, f.looked = nil, nil
	upto := min(l.upto, l.at)
	for _, d := range f.dues {
		if !d.asked && d.at > f.lapsed {
			upto = min(upto, d.at-1)
		}
	}
	f.lapsed, f.lateChanged = max(upto, f.lapsed), true
	for i := range l.items {
		c := &l.items[i]
		if d := f.dues[c.Name]; d.asked && d.at <= f.lapsed && c.Kind == state.ItemLapsed {
			f.track(c)
			if err := f.line(ctx, c); err != nil {
				return err
			}
		}
	}
	f.mark(ctx)
	return nil
}

// endScope tells of the lapses in a scope before its retirement, from the rows that it has left.
func (f *follower) endScope(ctx context.Context, end *state.Change) error {
	had := amid{retiring: true}
	if end.Index == f.next && f.amid.retiring {
		had = f.amid
	}
	v := state.View{Kind: state.ViewLapsedInside, From: state.Name{Scope: end.Scope, Key: had.key}, Least: f.least, Since: f.lapsed}
	var owed []state.Name
	for n, d := range f.dues {
		if n.Scope == end.Scope {
			owed, v.Since = append(owed, n), min(v.Since, d.at-1)
		}
	}
	if f.known && len(owed) == 0 {
		return nil
	}
	if sortNames(owed); f.known {
		v.Least = owed[0].Key
	}
	f.markAmid(ctx, end, had)
	err := f.walk(ctx, v, func(c *state.Change) error {
		if _, owes := f.dues[c.Name]; owes || !f.known && c.Due > f.lapsed && f.has(c.Name) {
			return f.line(ctx, c)
		}
		return nil
	}, func(key string) { f.markAmid(ctx, end, amid{true, key}) })
	for _, n := range owed {
		f.settle(n)
	}
	return err
}
