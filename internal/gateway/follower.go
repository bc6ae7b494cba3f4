package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// errUndone means that a route can no longer say what has happened since a position.
var errUndone = errors.New("the position has been trimmed or undone")

// errUnreadable has a follower go back to the last position that it has sent.
var errUnreadable = errors.New(unreadableAnswer)

const unreadableAnswer = "the route's answer could not be read"

// A follower makes one route's lines of a feed.
//
// A consumer that has nothing is given the items a page at a time. Each page is of one index. It goes out after
// the changes up to that index, and only to the items of earlier pages. So each item's states are in
// order, no snapshot is held, and there is a position between any two pages.
type follower struct {
	feed  *feed
	route *route
	busy  sync.Mutex // its goroutine has all the rest, but while it waits at the log's end: see feedTaker
	hasty bool       // the group client's loop has it
	position
	lapses

	answers bool // the route has, since it last failed to. Only then may it wait for a turn among others
	behind  bool
	tailing bool
	tailed  chan tailed

	timer   *time.Timer // rings when a look may be due
	ringsAt time.Time

	out     Reply
	told    []byte // the last position that was sent
	trouble string // and the last trouble
}

// tailed is what a mail.Tail has brought.
type tailed struct {
	state.Outcome
	err error
	end mail.End
}

func newFollower(f *feed, r *route, p position) *follower {
	w := &follower{feed: f, route: r, timer: time.NewTimer(time.Hour)}
	w.begin(p)
	return w
}

func (f *follower) begin(p position) {
	f.position, f.lapses = p, lapses{dues: map[state.Name]due{}, known: p.earliest == 0, most: maxLapses, term: p.end.Term}
	f.lastTold, f.marked = p.lapsed, p.lapsed
	for _, l := range p.late {
		f.dues[l.Name] = due{at: l.due}
	}
	f.told, f.tailed, f.tailing = p.appendText(nil), make(chan tailed, 1), false
}

func (f *follower) run(ctx context.Context) {
	f.busy.Lock() // and it stays locked once the follower has ended
	err := f.probe(ctx, f.next > 0)
	for ctx.Err() == nil {
		switch err {
		case errUndone:
			f.begin(position{lineage: f.lineage})
		case errUnreadable:
			last, _ := parsePosition(string(f.told))
			f.begin(last)
			f.behind = true
		}
		if err = f.feed.awaitRoom(ctx); err == nil {
			err = f.step(ctx)
		}
	}
}

func (f *follower) step(ctx context.Context) error {
	if err := f.tendLapses(ctx); err != nil {
		return err
	}
	switch {
	case f.next == 0 || f.listing:
		return f.list(ctx)
	case f.behind:
		return f.catchUp(ctx, math.MaxInt64)
	}
	return f.await(ctx)
}

// ask carries a request until it is answered. It fails only with errUndone, ErrAsleep or the context's error.
// A request that is large waits for its turn behind customers.
func (f *follower) ask(ctx context.Context, r mail.Request, large bool) (state.Outcome, error) {
	for wait := leastPause; ; wait = min(2*wait, mostPause) {
		if large && !f.answers {
			if err := f.probe(ctx, r.Recheck); err != nil {
				return state.Outcome{}, err
			}
		}
		o, err := f.try(ctx, r, large, f.end)
		switch f.answers = err == nil; {
		case err == groupclient.ErrAsleep:
			return o, err
		case err == groupclient.ErrTimeout:
			f.complain(ctx, "the route does not answer")
		case err != nil:
		case o.Status == state.Trimmed:
			return o, errUndone
		//guard:feed-is-reset-if-its-route-has-gone-back false
		case o.Status == state.Decided && o.Index+1 < f.next:
			return o, errUndone
		case o.Status == state.Decided:
			return o, nil
		default:
			f.complain(ctx, string(o.Answer))
		}
		if err := pause(ctx, wait); err != nil {
			return o, err
		}
	}
}

// try uses nothing of the follower that changes, so any goroutine may call it.
func (f *follower) try(ctx context.Context, r mail.Request, large bool, end mail.End) (state.Outcome, error) {
	g := f.feed.gateway
	if r.Verb, r.Feed, r.End = mail.History, true, end; !large {
		r.Bytes = leastPage
		return g.backend.GroupClient.Do(ctx, f.route.Group, r)
	}
	select {
	case f.feed.readers <- struct{}{}:
	case <-ctx.Done():
		return state.Outcome{}, ctx.Err()
	}
	release := sync.OnceFunc(func() { <-f.feed.readers })
	defer release()
	if err := f.feed.awaitRoom(ctx); err != nil {
		return state.Outcome{}, err
	}
	defer time.AfterFunc(health.Doubt, release).Stop() // a route that has just gone down must not keep the others out
	return g.readHistory(ctx, f.route, r, false)
}

// probe waits until the route answers, and finds whether the follower is behind. If it is quiet it wakes no sleeper.
func (f *follower) probe(ctx context.Context, quiet bool) error {
	o, err := f.ask(ctx, mail.Request{From: math.MaxInt64, Recheck: quiet}, false)
	if err == nil {
		f.behind = o.Index >= f.next
	}
	return err
}

// complain tells the consumer why a route is not getting on.
func (f *follower) complain(ctx context.Context, trouble string) {
	if trouble != f.trouble {
		f.trouble = trouble
		beginLine(&f.out, f.route.Name)
		f.out.Text("trouble", trouble)
		f.out.End()
		f.flush(ctx)
	}
}

// unreadable follows an answer that makes no sense to this gateway. No line has been sent since the last position, so it can go back there.
func (f *follower) unreadable(ctx context.Context, err error) error {
	if f.hasty {
		return err
	}
	broken(f.route, fmt.Errorf("in its feed, from index %d: %w", f.next, err))
	f.out.json = f.out.json[:0]
	f.complain(ctx, unreadableAnswer)
	return cmp.Or(pause(ctx, heartbeatEvery), errUnreadable)
}

// await waits at the log's end, for changes or for a lapse.
func (f *follower) await(ctx context.Context) error {
	if !f.tailing {
		f.tailing = true
		var end mail.End
		r := mail.Request{Verb: mail.Tail, Feed: true, From: f.next, Wait: heartbeatEvery, End: f.end, Ended: func(e mail.End) { end = e }}
		to := f.tailed
		taker := &feedTaker{f, ctx, to}
		r.Take, r.Caller = taker.offer, taker
		f.feed.gateway.backend.Dispatch(f.route.Group, r, func(o state.Outcome, err error) { to <- tailed{o, err, end} })
	}
	f.setAlarm()
	f.busy.Unlock()
	select {
	case <-ctx.Done():
		f.busy.Lock()
		return ctx.Err()
	case <-f.timer.C:
		f.busy.Lock()
	case looked := <-f.looking:
		f.busy.Lock()
		f.looked = looked
	case t := <-f.tailed:
		f.busy.Lock()
		if f.tailing = false; t.err != nil || t.Status != state.Decided {
			if t.err != nil {
				pause(ctx, leastPause)
			}
			f.answers, f.behind, f.end = false, true, mail.End{}
			return nil
		}
		if t.end != (mail.End{}) && state.NextOfPage(t.Answer) >= f.next {
			f.end = t.end
			f.noteTerm(t.end.Term)
		}
		return f.take(ctx, t.Answer, math.MaxInt64)
	}
	return nil
}

// catchUp reads one page of changes, and takes those up to an index.
func (f *follower) catchUp(ctx context.Context, last uint64) error {
	o, err := f.ask(ctx, mail.Request{From: f.next}, true)
	if err == nil {
		err = f.take(ctx, o.Answer, last)
		f.behind = o.Index >= f.next
	}
	return err
}

// take sends a page of changes up to an index, but for those that have been sent, and then the position.
func (f *follower) take(ctx context.Context, page []byte, last uint64) error {
	changes, err := state.DecodeChanges(page)
	if err != nil {
		return f.unreadable(ctx, err)
	}
	return f.takeChanges(ctx, changes, last)
}

func (f *follower) takeChanges(ctx context.Context, changes state.Changes, last uint64) error {
	f.feed.heard.Store(true)
	for i := range changes.List {
		//guard:feed-sends-no-change-twice f.next <= c.Index && c.Index <= last => c.Index <= last
		if c := &changes.List[i]; f.next <= c.Index && c.Index <= last {
			f.end = mail.End{}
			f.tell(c.At)
			if err := f.change(ctx, c); err != nil {
				return err
			}
		}
	}
	f.reach(min(changes.Next, last+1))
	f.mark(ctx)
	return nil
}

func (f *follower) change(ctx context.Context, c *state.Change) error {
	var had amid
	if c.Index == f.next {
		had = f.amid
	}
	switch {
	case c.Kind == state.ScopeRetired, c.Kind == state.ManyItems && had.retiring:
		c.Kind = state.ScopeRetired
		//guard:feed-tells-lapses-before-retirement skip
		if err := f.endScope(ctx, c); err != nil {
			return err
		}
	case c.Kind == state.ManyItems && f.has(state.Name{Scope: c.Scope}):
		f.markAmid(ctx, c, had)
		v := state.View{Kind: state.ViewCommand, Index: c.Index, From: state.Name{Key: had.key}}
		return f.walk(ctx, v, func(c *state.Change) error { return f.change(ctx, c) }, func(key string) { f.markAmid(ctx, c, amid{key: key}) })
	//guard:feed-repeats-nothing-amid-a-command !f.has(c.Name), had.retiring, c.Key < had.key => !f.has(c.Name)
	case !f.has(c.Name), had.retiring, c.Key < had.key:
		return nil
	default:
		f.track(c)
	}
	return f.line(ctx, c)
}

// markAmid sends a position amid a change's command. One goes before each request for
// more of it, so a consumer keeps what it has had, and no line is left without a position at a reset.
func (f *follower) markAmid(ctx context.Context, c *state.Change, a amid) {
	f.next, f.amid = c.Index, a
	f.mark(ctx)
}

// walk shows take a view of one scope that no later command changes. Between two pages it tells goesOn the next key.
func (f *follower) walk(ctx context.Context, v state.View, take func(*state.Change) error, goesOn func(key string)) error {
	for {
		o, err := f.ask(ctx, mail.Request{Command: state.Command{Body: v.Encode()}}, true)
		if err != nil {
			return err
		}
		sight, items, err := sightOf(o)
		if err != nil {
			return f.unreadable(ctx, err)
		}
		for i := range items {
			if err := take(&items[i]); err != nil {
				return err
			}
		}
		if v.From = sight.Next; !sight.More {
			return nil
		}
		goesOn(v.From.Key)
	}
}

// firstPart returns as much of a view as one request takes.
func firstPart(v state.View) state.View {
	size := 0
	for i, n := range v.Names {
		if size += len(n.Scope) + len(n.Key) + 4; size > state.MaxBody/2 {
			v.Names = v.Names[:i]
			break
		}
	}
	return v
}

// rest returns what is left of a view after an answer to its first part.
func rest(v state.View, s state.Sight) (_ state.View, more bool) {
	if v.Kind != state.ViewNames {
		v.From = s.Next
		return v, s.More
	}
	for range firstPart(v).Names {
		if s.More && v.Names[0] == s.Next {
			break
		}
		v.Names = v.Names[1:]
	}
	return v, len(v.Names) > 0
}

func sightOf(o state.Outcome) (state.Sight, []state.Change, error) {
	sight, err := state.DecodeSight(o.Answer)
	items, bad := state.DecodeChanges(sight.Items)
	return sight, items.List, cmp.Or(err, bad)
}

// look returns a page of a view, once the changes up to its index, and no more, have been sent.
func (f *follower) look(ctx context.Context, v state.View, quiet bool) (state.Sight, []state.Change, error) {
	o, err := f.ask(ctx, mail.Request{From: f.next, Command: state.Command{Body: v.Encode()}, Recheck: quiet}, true)
	if err != nil {
		return state.Sight{}, nil, err
	}
	sight, items, err := sightOf(o)
	switch {
	case err != nil:
		err = f.unreadable(ctx, err)
	case f.next == 0:
		f.next, f.lapsed, f.marked, f.listing = o.Index+1, o.At, o.At, true
		beginLine(&f.out, f.route.Name)
		f.out.Raw("reset", "true")
		f.out.End()
	default:
		err = f.take(ctx, sight.Changes, o.Index)
	}
	for err == nil && f.next <= o.Index {
		err = f.catchUp(ctx, o.Index)
	}
	f.behind = false
	f.tell(o.At)
	return sight, items, err
}

// list sends the next page of the route's items.
func (f *follower) list(ctx context.Context) error {
	sight, items, err := f.look(ctx, state.View{Kind: state.ViewAll, From: f.cursor}, false)
	for i := 0; i < len(items) && err == nil; i++ {
		c := &items[i]
		//guard:feed-lists-no-lapse-that-it-will-tell c.Kind == state.ItemLapsed && c.Due > f.lapsed => false
		if c.Kind == state.ItemLapsed && c.Due > f.lapsed {
			f.owe(c.Name, c.Due)
		} else {
			f.track(c)
			err = f.line(ctx, c)
		}
	}
	if err == nil {
		f.listing, f.cursor = sight.More, sight.Next
		f.mark(ctx)
	}
	return err
}

func (f *follower) line(ctx context.Context, c *state.Change) error {
	beginLine(&f.out, f.route.Name)
	if err := f.feed.endpoint.Change(&f.out, c); err != nil {
		return f.unreadable(ctx, fmt.Errorf("an item of the kind %d, at index %d: %w", c.Kind, c.Index, err))
	}
	f.out.End()
	return nil
}

// mark sends the lines so far, and the position if that has changed.
func (f *follower) mark(ctx context.Context) {
	f.listLate()
	p := f.position
	p.lapsed = f.marked
	p.fit(int(f.feed.lateRoom.Load()))
	start := len(f.out.json)
	beginLine(&f.out, f.route.Name)
	f.out.Raw("position", `"`)
	text := len(f.out.json)
	if f.out.json = p.appendText(f.out.json); start == 0 && bytes.Equal(f.out.json[text:], f.told) {
		f.out.json = f.out.json[:0]
		return
	}
	f.told, f.trouble = append(f.told[:0], f.out.json[text:]...), ""
	f.out.Close('"')
	f.out.End()
	f.flush(ctx)
}

func (f *follower) flush(ctx context.Context) {
	f.feed.send(ctx, f.out.json)
	if f.out.json = f.out.json[:0]; cap(f.out.json) > smallBody {
		f.out.json = nil
	}
}
