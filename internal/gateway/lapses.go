package gateway

import (
	"cmp"
	"context"
	"math"
	"slices"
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
	maxLapses  = 10_000          // in one look
)

type lapses struct {
	dues  map[state.Name]due // the items whose lapses the consumer is owed
	known bool               // it has them all. After a position it has only the later ones, until it has read the rest
	// lateChanged says that the position's list of late items is out of date.
	lateChanged bool

	at     int64     // the latest logged time that the route has shown
	heard  time.Time // and when
	notYet time.Time // before which there is no other look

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
	index   uint64 // of its last answer
	changes []byte // which has these too
	err     error
}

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

// track is shown each state of an item that is sent.
func (f *follower) track(c *state.Change) {
	if c.Kind == state.ItemSet && c.Due != 0 {
		f.owe(c.Name, c.Due)
	} else {
		f.settle(c.Name)
	}
}

func (f *follower) owe(n state.Name, at int64) {
	f.settle(n)
	both := string(append(append(make([]byte, 0, 128), n.Scope...), n.Key...)) // they point into a page
	if n.Scope, n.Key = both[:len(n.Scope)], both[len(n.Scope):]; f.earliest == 0 {
		f.earliest, f.least = at, n.Key
	}
	f.dues[n], f.earliest, f.least = due{at: at}, min(f.earliest, at), min(f.least, n.Key)
	f.lateChanged = f.lateChanged || at <= f.lapsed
}

func (f *follower) settle(n state.Name) {
	if d, ok := f.dues[n]; ok {
		delete(f.dues, n)
		f.lateChanged = f.lateChanged || d.at <= f.lapsed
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
	f.late, f.lateChanged = nil, false
	for n, d := range f.dues {
		//guard:position-lists-lapses-that-are-put-off false
		if d.at <= f.lapsed {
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
	f.notYet = time.Now().Add(lapseEvery)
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
		sight, items, err := f.look(ctx, v, true)
		if err != nil {
			return err
		}
		for i := range items {
			f.learn(&items[i])
		}
		v, more = rest(v, sight)
	}
	f.known = true
	return nil
}

func (f *follower) learn(c *state.Change) error {
	if f.has(c.Name) {
		f.owe(c.Name, c.Due)
	}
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
	if len(times) > maxLapses {
		slices.Sort(times)
		upto, f.notYet = times[maxLapses], time.Time{}
	}
	v := state.View{Kind: state.ViewNames}
	for n, d := range f.dues {
		if d.asked = d.at <= upto; d.asked {
			v.Names = append(v.Names, n)
		}
		f.dues[n] = d
	}
	sortNames(v.Names)
	looking, next, end := make(chan *look, 1), f.next, f.end
	f.looking = looking
	f.feed.followers.Go(func() { looking <- f.lookAt(ctx, v, upto, next, end) })
}

func sortNames(names []state.Name) {
	slices.SortFunc(names, func(a, b state.Name) int { return cmp.Or(cmp.Compare(a.Scope, b.Scope), cmp.Compare(a.Key, b.Key)) })
}

// lookAt runs beside the follower. Its last request asks for the changes from an index on too.
func (f *follower) lookAt(ctx context.Context, v state.View, upto int64, from uint64, end mail.End) *look {
	l := &look{upto: upto}
	for more := true; more; {
		part := firstPart(v)
		r := mail.Request{Command: state.Command{Body: part.Encode()}, Recheck: true}
		if len(part.Names) == len(v.Names) {
			r.From = from
		}
		o, err := f.try(ctx, r, false, end)
		for wait := leastPause; err == groupclient.ErrBusy && pause(ctx, wait) == nil; wait = min(2*wait, mostPause) {
			o, err = f.try(ctx, r, false, end) // or a long look would never end while any share of requests is refused
		}
		if err == nil && o.Status == state.Trimmed {
			err = errUndone
		} else if err == nil && o.Status != state.Decided {
			err = errUnexpectedStatus
		}
		sight, items, bad := sightOf(o)
		if l.err = cmp.Or(err, bad); l.err != nil {
			break
		}
		l.upto, l.index, l.changes, l.items = min(l.upto, o.At), o.Index, sight.Changes, append(l.items, items...)
		v, more = rest(v, sight)
	}
	return l
}

// endLook tells of the lapses that a look has found, once the changes before them have been sent.
func (f *follower) endLook(ctx context.Context) error {
	l := f.looked
	if l.err != nil {
		if f.looking, f.looked = nil, nil; l.err == errUndone {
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
	upto := l.upto
	for _, d := range f.dues {
		if !d.asked && d.at > f.lapsed {
			upto = min(upto, d.at-1)
		}
	}
	upto = max(upto, f.lapsed)
	for i := range l.items {
		c := &l.items[i]
		if d := f.dues[c.Name]; d.asked && d.at <= upto && c.Kind == state.ItemLapsed {
			if f.settle(c.Name); f.line(ctx, c) != nil {
				return ctx.Err()
			}
		}
	}
	f.lapsed, f.lateChanged = upto, true
	f.mark(ctx)
	return nil
}

// endScope tells of the lapses in a scope before its retirement, from the rows that it has left.
func (f *follower) endScope(ctx context.Context, end *state.Change) error {
	if !f.known {
		v := state.View{Kind: state.ViewDueInside, From: state.Name{Scope: end.Scope}, Least: f.least, Since: f.lapsed}
		if err := f.walk(ctx, v, f.learn); err != nil {
			return err
		}
	}
	v := state.View{Kind: state.ViewNames}
	for n := range f.dues {
		if n.Scope == end.Scope {
			v.Names = append(v.Names, n)
			f.settle(n)
		}
	}
	if sortNames(v.Names); len(v.Names) == 0 {
		return nil
	}
	return f.walk(ctx, v, func(c *state.Change) error {
		if c.Kind != state.ItemLapsed {
			return nil
		}
		return f.line(ctx, c)
	})
}
