package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// loans is a machine with a feed. Its commands are "lend KEY MS GRACE", "renew KEY MS", "keep KEY", "return KEY", "close" and "retire".
// A loan lapses its grace after it is due, as a hold does that a leap of the clock has put off. To close ends all that have not.
type loans struct{}

type loan struct {
	changes    int
	due, grace int64
}

func loanOf(value []byte) (l loan) {
	fmt.Sscan(string(value), &l.changes, &l.due, &l.grace)
	return l
}

func (l loan) bytes() []byte { return fmt.Append(nil, l.changes, l.due, l.grace) }

func (l loan) item(key string, lapsed, closed bool) state.Item {
	switch {
	case lapsed:
		return state.Item{Key: key, Value: []byte("lapsed"), Due: l.due, Lapsed: true}
	case closed:
		return state.Item{Key: key, Value: []byte("closed")}
	}
	return state.Item{Key: key, Value: []byte(strconv.Itoa(l.changes)), Due: l.due}
}

func (loans) Query(state.Tx, []byte) []byte { return nil }

func (loans) Apply(tx state.Tx, command []byte) []byte {
	var op, key string
	var length, grace int64
	fmt.Sscan(string(command), &op, &key, &length, &grace)
	value, exists := tx.Get(key)
	_, closed := tx.Get("!")
	l := loanOf(value)
	switch tx.List(nil); {
	case op == "retire":
		tx.Retire()
	case closed, op != "lend" && op != "close" && !exists, l.due != 0 && tx.Reached(l.due+l.grace):
		return nil
	case op == "close":
		tx.Put("!", fmt.Append(nil, 0, tx.Now()))
	case op == "return":
		tx.Delete(key)
	default:
		if l = (loan{l.changes + 1, 0, grace}); op != "keep" {
			l.due = tx.Now() + length
		}
		tx.Put(key, l.bytes())
	}
	return l.bytes()
}

func (loans) Items(tx state.Tx, from string) iter.Seq[state.Item] {
	return func(yield func(state.Item) bool) {
		closing, closed := tx.Get("!")
		for key, value := range tx.Scan(max(from, "a")) {
			l := loanOf(value)
			lapsed := l.due != 0 && (closed && l.due+l.grace <= loanOf(closing).due || !closed && tx.Reached(l.due+l.grace))
			if lapsed && key == "odd" {
				panic("an odd loan")
			}
			if !yield(l.item(key, lapsed, closed)) {
				return
			}
		}
	}
}

func (m loans) Changes(tx state.Tx, command, answer []byte, from string) iter.Seq[state.Item] {
	return func(yield func(state.Item) bool) {
		var op, key string
		switch fmt.Sscan(string(command), &op, &key); {
		case len(answer) == 0:
		case op == "retire":
			yield(state.Item{Retired: true})
		case op == "return":
			yield(state.Item{Key: key})
		case op == "close":
			for item := range m.Items(tx, from) {
				if !item.Lapsed && !yield(item) {
					return
				}
			}
		default:
			yield(loanOf(answer).item(key, false, false))
		}
	}
}

// A lender is a cluster of loans on a bubble's clock, whose answers are late, short or lost.
type lender struct {
	*testing.T
	gateway *Gateway
	grant   *auth.Grant

	mu     sync.Mutex
	dice   *rand.Rand
	groups map[string]*loanGroup
	flaky  bool
	roomy  bool // its pages are as large as they are asked to be
	ids    int
	truth  map[string][]string // each item's states, by route/scope/key
	ends   map[string]int64    // of those that have yet to lapse
}

type loanGroup struct {
	*solo.Group
	listed  group.Group
	down    bool
	trimmed uint64

	// These are for one that sleeps when it has had no call for a second.
	term    uint64
	sleepAt time.Time
}

// call keeps a group that may sleep awake, or wakes it.
func (g *loanGroup) call() {
	if g.asleep() {
		g.term++
	}
	g.sleepAt = time.Now().Add(time.Second)
}

func (g *loanGroup) asleep() bool { return g.term != 0 && time.Now().After(g.sleepAt) }

func newLender(t *testing.T, seed uint64, routes ...string) *lender {
	l := &lender{
		T: t, grant: auth.Anyone, dice: rand.New(rand.NewPCG(seed, 0)), groups: map[string]*loanGroup{},
		truth: map[string][]string{}, ends: map[string]int64{},
	}
	feed := Endpoint{Name: "feed", Method: "POST", Path: "/v1/feed", Machine: "loans", Needs: auth.Log, Change: func(out *Reply, c *state.Change) error {
		out.Text("scope", c.Scope)
		out.Text("key", c.Key)
		out.Text("value", map[state.ChangeKind]string{state.ItemGone: "gone", state.ScopeRetired: "retired"}[c.Kind]+string(c.Value))
		return nil
	}}
	l.gateway = New([]Endpoint{feed}, Backend{GroupClient: l, Known: l.known, Dispatch: l.dispatch}, auth.Security{}, Limits{})
	for _, name := range routes {
		l.create(name)
	}
	return l
}

func (l *lender) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *lender) create(name string) {
	release, _ := state.Describe(loans{})
	l.change(func() {
		l.ids++
		l.groups[name] = &loanGroup{
			Group:  solo.New(solo.Config{Release: release, Version: 1, Now: time.Now().UnixMilli()}),
			listed: group.Group{ID: group.ID(l.ids), Name: name, Machine: "loans"},
		}
	})
}

func (l *lender) known() (all []group.Group) {
	l.change(func() {
		for _, g := range l.groups {
			all = append(all, g.listed)
		}
	})
	return all
}

func (l *lender) Do(ctx context.Context, to group.Group, r mail.Request) (o state.Outcome, err error) {
	for until := time.Now().Add(r.Wait); ; {
		var travel time.Duration
		l.change(func() {
			travel, err = time.Duration(1+l.dice.IntN(60))*time.Millisecond, nil
			switch g := l.groups[to.Name]; {
			case g == nil || g.listed.ID != to.ID || g.down:
				travel, err = groupclient.Deadline, groupclient.ErrTimeout
			case l.flaky && l.dice.IntN(10) == 0:
				err = groupclient.ErrBusy
			case r.From != 0 && r.From <= g.trimmed:
				o = state.Outcome{Status: state.Trimmed}
			case r.Recheck && g.asleep():
				err = groupclient.ErrAsleep
			default:
				if r.KeepsAwake() {
					g.call()
				}
				if r.Ended != nil && g.term != 0 {
					r.Ended(mail.End{Term: g.term, LogIndex: 1})
				}
				if len(r.Body) > 0 {
					g.Advance(time.Since(time.UnixMilli(g.Now)))
				}
				size := 100 + l.dice.IntN(400)
				if l.roomy {
					size = cmp.Or(r.Bytes, state.MaxHistory)
				}
				o = g.Feed(r.From, r.Body, size)
			}
		})
		select {
		case <-time.After(travel):
		case <-ctx.Done():
			return o, ctx.Err()
		}
		if r.Verb != mail.Tail || err != nil || !state.IsEmptyPage(o.Answer) || time.Now().After(until) {
			return o, err
		}
	}
}

// dispatch offers a Tail's pages, as the group client does.
func (l *lender) dispatch(to group.Group, r mail.Request, done func(state.Outcome, error)) {
	go func() {
		for until := time.Now().Add(r.Wait); ; r.Wait = time.Until(until) {
			o, err := l.Do(context.Background(), to, r)
			if err != nil || o.Status != state.Decided || state.IsEmptyPage(o.Answer) || r.Wait <= 0 || !r.Take(o) {
				done(o, err)
				return
			}
			r.From = state.NextOfPage(o.Answer)
		}
	}()
}

// write runs a command, and notes what a consumer is to be told.
func (l *lender) write(route, scope, command string) {
	l.change(func() {
		g, now, prefix := l.groups[route], time.Now().UnixMilli(), route+"/"+scope+"/"
		l.noteLapses()
		l.ids++
		g.Now = now
		o := g.Write(state.Command{Scope: scope, ID: strconv.Itoa(l.ids), Body: []byte(command)})
		if o.Status != state.Decided || len(o.Answer) == 0 {
			return
		}
		op, key, _ := strings.Cut(command, " ")
		key, _, _ = strings.Cut(key, " ")
		add := func(name, value string) {
			l.truth[name] = append(l.truth[name], value)
			delete(l.ends, name)
		}
		for name, states := range l.truth {
			last := states[len(states)-1]
			if in := strings.HasPrefix(name, prefix); in && op == "retire" && last != "gone" {
				add(name, "retired")
			} else if _, err := strconv.Atoi(last); in && op == "close" && err == nil {
				add(name, "closed")
			}
		}
		if loan := loanOf(o.Answer); op == "return" {
			add(prefix+key, "gone")
		} else if key != "" {
			if add(prefix+key, strconv.Itoa(loan.changes)); loan.due != 0 {
				l.ends[prefix+key] = loan.due + loan.grace
			}
		}
	})
}

func (l *lender) noteLapses() {
	for name, end := range l.ends {
		if end <= time.Now().UnixMilli() {
			l.truth[name] = append(l.truth[name], "lapsed")
			delete(l.ends, name)
		}
	}
}

// A borrower is a consumer, which stores a route's lines only with its position.
type borrower struct {
	*lender
	part, parts int
	slow        time.Duration // for each write

	mu        sync.Mutex
	positions map[string]string
	states    map[string][]string
	events    []string // resets, deletions and troubles
	rest      []byte
	open      map[string][]feedLine
}

type feedLine struct {
	Route, Scope, Key, Value, Position, Trouble string
	Reset, Deleted                              bool
}

func (l *lender) borrower() *borrower {
	return &borrower{lender: l, parts: 1, positions: map[string]string{}, states: map[string][]string{}}
}

// follow makes one call, which lasts for so long.
func (b *borrower) follow(d time.Duration) {
	b.rest, b.open = nil, map[string][]feedLine{}
	body, _ := json.Marshal(map[string]any{"after": b.positions, "part": b.part, "parts": b.parts})
	ctx, cancel := context.WithTimeout(b.Context(), d)
	defer cancel()
	e := b.gateway.endpoints[0]
	x := &exchange{head: head{grant: b.grant}, call: call{Request: Request{endpoint: e}, start: time.Now()}}
	w := &response{header: http.Header{}, to: b, gateway: b.gateway, exchange: x}
	if e.Serve(b.gateway, w, httptest.NewRequestWithContext(ctx, "POST", e.Path, bytes.NewReader(body))); w.status != 200 {
		b.Errorf("the feed is answered %d", w.status)
	}
}

func (b *borrower) begin(int, http.Header) {}
func (b *borrower) flush() error           { return nil }
func (b *borrower) tryWrite([]byte) bool   { return false }

func (b *borrower) Write(p []byte) (int, error) {
	time.Sleep(b.slow)
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.rest = append(b.rest, p...); ; {
		text, rest, whole := bytes.Cut(b.rest, []byte("\n"))
		if !whole {
			return len(p), nil
		}
		var line feedLine
		if b.rest = rest; json.Unmarshal(text, &line) != nil {
			b.Errorf("a line is %q", text)
		}
		if b.open[line.Route] = append(b.open[line.Route], line); line.Position != "" || line.Deleted || line.Trouble != "" {
			for _, line := range b.open[line.Route] {
				b.store(line)
			}
			delete(b.open, line.Route)
		}
	}
}

func (b *borrower) store(line feedLine) {
	prefix := line.Route + "/" + line.Scope + "/"
	switch {
	case line.Trouble != "":
		b.events = append(b.events, line.Route+": "+line.Trouble)
	case line.Reset, line.Deleted:
		b.events = append(b.events, line.Route+map[bool]string{true: " reset", false: " deleted"}[line.Reset])
		maps.DeleteFunc(b.states, func(name string, _ []string) bool { return strings.HasPrefix(name, line.Route+"/") })
		delete(b.positions, line.Route)
	case line.Position != "":
		b.positions[line.Route] = line.Position
	case line.Value == "retired":
		for name, states := range b.states {
			if strings.HasPrefix(name, prefix) && states[len(states)-1] != "gone" {
				b.states[name] = append(states, "retired")
			}
		}
	default:
		b.states[prefix+line.Key] = append(b.states[prefix+line.Key], line.Value)
	}
}

// compare demands of each item the end of its states. That must be all of them, unless it is one of the old ones.
func (b *borrower) compare(old map[string]bool) {
	b.Helper()
	b.change(b.noteLapses)
	for name, want := range b.truth {
		got, last := b.states[name], want[len(want)-1]
		whole := len(got) == len(want) || old[name] && len(got) < len(want) && (len(got) > 0 || last == "gone" || last == "retired")
		if !whole || !slices.Equal(got, want[len(want)-len(got):]) {
			b.Fatalf("the consumer has %q of %s, whose states were %q", got, name, want)
		}
	}
	if len(b.states) > len(b.truth) {
		b.Fatal("the consumer has items that never were")
	}
}

func (b *borrower) expect(events ...string) {
	b.Helper()
	if slices.Sort(b.events); !slices.Equal(b.events, events) {
		b.Fatalf("the consumer is told %q, want %q", b.events, events)
	}
	b.events = nil
}

// settled lets the calls end that a feed has left behind.
func settled(f func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) { f(t); time.Sleep(time.Minute) }
}

func TestAFeedTellsEachChangeOnceWhereverItIsCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		synctest.Test(t, settled(func(t *testing.T) {
			l, dice := newLender(t, seed, "r"), rand.New(rand.NewPCG(seed, 1))
			l.flaky = true
			scopes, lent := []int{0, 1, 2}, [][2]string{}
			work := func(commands int) {
				for range commands {
					time.Sleep(time.Duration(dice.IntN(60)) * time.Millisecond)
					i := dice.IntN(len(scopes))
					scope := fmt.Sprint("s", scopes[i])
					switch n := dice.IntN(200); {
					case n < 130 || len(lent) == 0:
						key := fmt.Sprint("k", dice.IntN(1000), "-", len(lent))
						lent = append(lent, [2]string{scope, key})
						l.write("r", scope, fmt.Sprint("lend ", key, " ", 1+dice.IntN(12_000), " ", dice.IntN(4)/3*5000))
					case n < 198:
						some := lent[len(lent)-1-dice.IntN(min(len(lent), 100))]
						l.write("r", some[0], fmt.Sprint([]string{"renew ", "keep ", "return "}[n%3], some[1], " ", 1+dice.IntN(5000)))
					default:
						if n == 198 {
							l.write("r", scope, "close")
						}
						l.write("r", scope, "retire")
						scopes[i] = 3 + len(lent)
					}
				}
			}
			work(300)
			var working sync.WaitGroup
			working.Go(func() { work(1200) })
			b, cuts, old := l.borrower(), rand.New(rand.NewPCG(seed, 2)), map[string]bool{}
			for listing, end := true, time.Now().Add(time.Minute); time.Now().Before(end); {
				if b.follow(time.Duration(cuts.IntN([]int{300, 300, 5000}[cuts.IntN(3)])) * time.Millisecond); listing {
					p, ok := parsePosition(b.positions["r"])
					listing = !ok || p.listing
					l.change(func() {
						for name := range l.truth {
							old[name] = true
						}
					})
				}
				time.Sleep(time.Duration(cuts.IntN(4)/3*cuts.IntN(6000)) * time.Millisecond)
			}
			working.Wait()
			b.follow(time.Minute)
			b.expect("r reset")
			b.compare(old)
			if len(old) > len(l.truth)*9/10 {
				t.Errorf("only %d items of %d are new to the consumer", len(l.truth)-len(old), len(l.truth))
			}
		}))
	}
}

// Bug ZB3. One look at them takes some hundred requests, and a tenth of all requests are refused.
func TestManyLapsesAreToldThoughSomeRequestsAreRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		b := l.borrower()
		b.follow(time.Second)
		for i := range 2000 {
			l.write("r", "s", fmt.Sprint("lend k", i, " 1000"))
		}
		l.change(func() { l.flaky = true })
		b.follow(2 * time.Minute)
		b.expect("r reset")
		b.compare(nil)
	}))
}

func TestALapseIsToldInFiveSecondsThoughAnotherRouteIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "up")
		for i := range 5 * feedReaders {
			l.create(fmt.Sprint("down", i))
			l.groups[fmt.Sprint("down", i)].down = true
		}
		for i := range 20 {
			l.write("up", "s", fmt.Sprint("lend k", i, " ", 1+100*i))
		}
		b := l.borrower()
		b.follow(2*time.Second + 5*time.Second)
		b.expect("up reset")
		old := map[string]bool{}
		for name := range l.truth {
			old[name] = true
		}
		b.compare(old)
	}))
}

// The consumer is cut off while the route is listed, so it has only its position to say which lapses it was told.
func TestLoansThatLapseWhileTheyAreListedLapseOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		synctest.Test(t, settled(func(t *testing.T) {
			l, dice, old := newLender(t, seed, "r"), rand.New(rand.NewPCG(seed, 1)), map[string]bool{}
			for i := range 600 {
				l.write("r", "s", fmt.Sprint("lend k", i, " ", 1+dice.IntN(6000)))
				old[fmt.Sprint("r/s/k", i)] = true
			}
			b := l.borrower()
			for range 40 {
				b.follow(300 * time.Millisecond)
			}
			b.follow(time.Minute)
			b.expect("r reset")
			b.compare(old)
		}))
	}
}

func TestALapseWaitsForTheChangesBeforeIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		l.write("r", "s", "lend k 1000")
		time.AfterFunc(900*time.Millisecond, func() {
			for i := range 500 {
				l.write("r", "s", fmt.Sprint("lend other", i, " 3600000"))
			}
			l.write("r", "s", "renew k 1")
		})
		b := l.borrower()
		b.follow(time.Minute)
		b.compare(nil)
	}))
}

func TestAFeedIsResetOnlyWhereItsPositionIsUndone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		routes := []string{"deleted", "kept", "remade", "rewound", "trimmed"}
		l := newLender(t, 1, routes...)
		for _, route := range routes {
			l.write(route, "s", "lend k 3600000")
			l.write(route, "s", "lend k 3600000")
		}
		b := l.borrower()
		b.follow(time.Second)
		b.expect("deleted reset", "kept reset", "remade reset", "rewound reset", "trimmed reset")

		was := l.groups["rewound"].listed
		l.create("rewound")
		l.groups["rewound"].listed = was
		l.create("remade")
		for range 9 {
			l.write("remade", "s", "lend k 3600000")
			l.write("trimmed", "s", "lend k 3600000")
		}
		l.groups["trimmed"].trimmed = 8
		delete(l.groups, "deleted")
		b.follow(time.Second)
		b.expect("deleted deleted", "remade reset", "rewound reset", "trimmed reset")

		t.Log("and while it is open")
		time.AfterFunc(time.Second, func() {
			l.create("later")
			l.create("remade")
			l.change(func() { delete(l.groups, "kept") })
		})
		b.follow(2 * time.Second)
		b.expect("kept deleted", "later reset", "remade reset")
	}))
}

func TestPartsShareTheRoutesThatATokenMaySee(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "hidden")
		l.grant = auth.Security{Token: "all", Tokens: "name=n allow=log:r* token=some"}.Gate().Admit("some")
		var want []string
		for i := range 30 {
			l.create(fmt.Sprint("r", i))
			want = append(want, fmt.Sprint("r", i, " reset"))
		}
		slices.Sort(want)
		b := l.borrower()
		for b.parts = 3; b.part < b.parts; b.part++ {
			had := len(b.events)
			if b.follow(time.Second); len(b.events) == had {
				t.Errorf("part %d has no route", b.part)
			}
		}
		b.expect(want...)

		b.positions["missing"] = b.positions["r1"]
		for i := range 30 {
			l.write(fmt.Sprint("r", i), "s", "lend k 3600000")
		}
		for b.part, b.parts = 0, 2; b.part < b.parts; b.part++ {
			b.follow(time.Second)
		}
		b.expect()
		b.compare(nil)
	}))
}

func TestASlowConsumerOnlyFallsBehind(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		b := l.borrower()
		b.follow(time.Second)
		const lines = 3 * feedBacklog / 1000
		for i := range lines {
			l.write("r", "s", fmt.Sprintf("lend k%01000d 86400000", i))
		}
		b.slow = 5 * time.Second
		b.follow(time.Hour)
		b.expect("r reset")
		b.compare(nil)
	}))
}

// Bugs BD6 and BE11. No call lasts for a tenth of either command's lines.
func TestAConsumerGetsPastALargeCommandInShortCalls(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		synctest.Test(t, settled(func(t *testing.T) {
			l := newLender(t, seed, "r")
			b := l.borrower()
			b.follow(time.Second)
			for i := range 1200 {
				l.write("r", "s", fmt.Sprint("lend k", i, " ", []int{60_000, 3_600_000}[i%2]))
			}
			l.write("r", "few", "lend k 60000")
			l.write("r", "few", "lend l 3600000")
			b.follow(30 * time.Second)
			time.Sleep(time.Minute)
			for _, scope := range []string{"few", "s"} {
				l.write("r", scope, "close")
				l.write("r", scope, "retire")
			}
			for range 400 {
				b.follow(350 * time.Millisecond)
			}
			b.expect("r reset")
			b.compare(nil)
		}))
	}
}

// What is one request's worth of items for one leader may be more for the next.
func TestAPositionAmidACommandHoldsThoughThatComesWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		b := l.borrower()
		b.follow(time.Second)
		l.write("r", "s", "lend k1 3600000")
		l.write("r", "s", "lend k2 3600000")
		b.follow(time.Second)
		p, _ := parsePosition(b.positions["r"])
		l.write("r", "s", "close")
		p.amid.key, b.states["r/s/k1"] = "k2", append(b.states["r/s/k1"], "closed")
		b.positions["r"] = string(p.appendText(nil))
		b.follow(time.Second)
		b.compare(nil)
	}))
}

// Bug BD4. They take more bytes than one look may.
func TestTheLapsesOfARushAreToldInFiveSeconds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		l.roomy = true
		l.gateway.endpoints[0].Change = func(out *Reply, c *state.Change) error {
			out.Text("scope", c.Scope)
			out.Text("key", c.Key)
			out.Text("value", strings.TrimSpace(string(c.Value)))
			return nil
		}
		release, _ := state.Describe(paddedLoans{})
		l.groups["r"].Group = solo.New(solo.Config{Release: release, Version: 1, Now: time.Now().UnixMilli()})
		b := l.borrower()
		b.follow(time.Second)
		for i := range 1200 {
			l.write("r", "s", fmt.Sprint("lend k", i, " ", 5000+i/2))
		}
		b.follow(5*time.Second + 5*time.Second)
		b.expect("r reset")
		b.compare(nil)
	}))
}

// paddedLoans take 10 KB each once they have lapsed.
type paddedLoans struct{ loans }

func (m paddedLoans) Items(tx state.Tx, from string) iter.Seq[state.Item] {
	return func(yield func(state.Item) bool) {
		for item := range m.loans.Items(tx, from) {
			if item.Value = append(item.Value, bytes.Repeat([]byte(" "), 10_000)...); !yield(item) {
				return
			}
		}
	}
}

// Bug BM6.
func TestAPanicAtALapseIsTrouble(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		l.groups["r"].Panicked = func(*state.Panic) {}
		l.write("r", "s", "lend odd 2000")
		b := l.borrower()
		if b.follow(10 * time.Second); len(b.events) < 2 || !strings.Contains(b.events[1], "an odd loan") {
			t.Errorf("the consumer is told %q", b.events)
		}
	}))
}

func TestARouteThatIsDownIsTroubleOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		l.groups["r"].down = true
		time.AfterFunc(40*time.Second, func() { l.change(func() { l.groups["r"].down = false }) })
		b := l.borrower()
		b.follow(time.Minute)
		b.expect("r reset", "r: the route does not answer")
	}))
}

// Bug BD7. The route is awake for a second, at any moment between two looks.
func TestTheLapsesOfASleeperAreToldHoweverShortItsWake(t *testing.T) {
	t.Parallel()
	for wakeAt := 20 * time.Second; wakeAt < 22*time.Second; wakeAt += 300 * time.Millisecond {
		synctest.Test(t, settled(func(t *testing.T) {
			l := newLender(t, 1, "r")
			g := l.groups["r"]
			g.term = 1
			l.write("r", "s", "lend k 10000")
			var asleepIn uint64
			time.AfterFunc(5*time.Second, func() { l.change(func() { asleepIn = g.term }) })
			time.AfterFunc(wakeAt, func() {
				l.change(func() {
					if g.term != asleepIn {
						t.Error("the feed has woken the route")
					}
					g.call()
				})
			})
			b := l.borrower()
			b.follow(time.Minute)
			b.compare(map[string]bool{"r/s/k": true})
			l.change(func() {
				if g.term > asleepIn+2 || !g.asleep() {
					t.Errorf("the route has woken %d times", g.term-asleepIn)
				}
			})
		}))
	}
}

// open begins a call that lasts until the test ends, and returns its answer once it has been admitted or refused.
func (l *lender) open(body string) *response {
	e := l.gateway.endpoints[0]
	x := &exchange{head: head{grant: l.grant}, call: call{Request: Request{endpoint: e}, start: time.Now()}}
	w := &response{header: http.Header{}, to: &borrower{lender: l, open: map[string][]feedLine{}, states: map[string][]string{}, positions: map[string]string{}}, gateway: l.gateway, exchange: x}
	ctx, cancel := context.WithTimeout(l.Context(), 10*time.Second)
	go func() {
		defer cancel()
		l.gateway.serveEndpoint(&x.call, []byte(body), w, httptest.NewRequestWithContext(ctx, "POST", e.Path, nil))
	}()
	synctest.Wait()
	return w
}

// Bug BL2. The first feed has yet to start most of its followers when the second calls.
func TestAFeedCountsWithAllItsRoutesFromTheStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1)
		var all []group.Group
		l.gateway.backend.Known = func() (known []group.Group) {
			l.change(func() { known = slices.Clone(all) })
			return known
		}
		l.gateway.followers.Store(maxFollowers - 2*listStarts)
		l.open("")
		l.open("")
		l.change(func() {
			for i := range 2 * listStarts {
				all = append(all, group.Group{ID: group.ID(i + 1), Name: fmt.Sprint("r", i), Machine: "loans"})
			}
		})
		if time.Sleep(time.Second); l.gateway.followers.Load() != maxFollowers || l.gateway.handlers.inside.Load() != 1 {
			t.Errorf("of two feeds that called before the routes were known, %d go on", l.gateway.handlers.inside.Load())
		}
		time.Sleep(time.Minute)
		if first, second := l.open(""), l.open(""); first.status != http.StatusOK || second.overload == nil {
			t.Errorf("with room for one, two feeds are answered %d and %d", first.status, second.status)
		}
		if time.Sleep(time.Minute); l.gateway.followers.Load() != maxFollowers-2*listStarts {
			t.Errorf("%d followers are counted when all have gone", l.gateway.followers.Load())
		}
	}))
}

// Bug BL4.
func TestAnOpenFeedKeepsNoRoomForItsBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		w := l.open(`{"parts":1}`)
		if held := l.gateway.handlerBytes.Load(); w.status != http.StatusOK || held != 0 {
			t.Errorf("the feed is answered %d, and keeps %d bytes", w.status, held)
		}
		if time.Sleep(time.Minute); l.gateway.handlerBytes.Load() != 0 {
			t.Errorf("%d bytes are counted when it has gone", l.gateway.handlerBytes.Load())
		}
	}))
}

// afterALeap has a consumer follow, in short calls, more loans than a position can list, whose lapses are put off.
func afterALeap(t *testing.T, seed uint64, joinsAfter time.Duration, alsoLend string) *borrower {
	l, dice := newLender(t, seed, "r"), rand.New(rand.NewPCG(seed, 1))
	l.write("r", "s", "lend early 1000")
	for i := range 2 * maxLate {
		l.write("r", "s", fmt.Sprint("lend k", i, " ", 5000+dice.IntN(10_000), " 30000"))
	}
	l.write("r", "s", alsoLend)
	time.Sleep(joinsAfter)
	b := l.borrower()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		b.follow(time.Duration(100+dice.IntN(8000)) * time.Millisecond)
	}
	b.follow(time.Minute)
	return b
}

// Bug K262.
func TestManyLapsesThatArePutOffResetNoConsumer(t *testing.T) {
	t.Parallel()
	for seed, joinsAfter := range []time.Duration{0, 0, 20 * time.Second, 38 * time.Second} {
		synctest.Test(t, settled(func(t *testing.T) {
			b := afterALeap(t, uint64(seed), joinsAfter, "lend later 50000")
			b.expect("r reset")
			old := map[string]bool{}
			for name := range b.truth {
				old[name] = joinsAfter > 0
			}
			b.compare(old)
		}))
	}
}

func TestALapseThatOvertakesManyResetsNoConsumer(t *testing.T) {
	t.Parallel()
	var again error
	synctest.Test(t, settled(func(t *testing.T) {
		if b := afterALeap(t, 1, 0, "lend short 16000"); len(b.events) > 1 {
			again = fmt.Errorf("the consumer is told %q", b.events)
		}
	}))
	knownissue.Expect(t, "K262", `"r reset" "r reset"`, again)
}

// Bug CB4. On each route, a lapse overtakes fewer than a position can list, whose keys are long. The call is one part of many.
func TestAllOfAConsumersPositionsFitABody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, settled(func(t *testing.T) {
		l := newLender(t, 1, "r")
		l.roomy = true
		b := l.borrower()
		b.parts, b.part = maxParts, int(xxhash.Sum64String("r")%maxParts)
		for i := range 50 {
			l.write("r", "s", fmt.Sprintf("lend k%01000d 1000 30000", i))
		}
		l.write("r", "s", "lend short 2000")
		if b.follow(10 * time.Second); len(b.positions["r"]) > maxFeedBody/maxParts || len(b.states["r/s/short"]) != 2 {
			t.Errorf("after %q, the position has %d characters", b.states["r/s/short"], len(b.positions["r"]))
		}
		b.follow(time.Minute)
		old := map[string]bool{}
		for name := range l.truth {
			old[name] = true
		}
		b.compare(old)
	}))
}

func TestAFeedGoesOnAfterAnAnswerThatItCouldNotRead(t *testing.T) {
	t.Parallel()
	for _, kind := range []state.ChangeKind{state.ItemSet, state.ItemLapsed} {
		synctest.Test(t, settled(func(t *testing.T) {
			l := newLender(t, 1, "r")
			e, mended := l.gateway.endpoints[0], time.Now().Add(10*time.Second)
			render := e.Change
			e.Change = func(out *Reply, c *state.Change) error {
				if c.Key == "k2" && c.Kind == kind && time.Now().Before(mended) {
					return errors.New("damaged data")
				}
				return render(out, c)
			}
			b := l.borrower()
			b.follow(time.Second)
			for i := range 4 {
				l.write("r", "s", fmt.Sprint("lend k", i, " 2000"))
			}
			b.follow(time.Minute)
			if b.compare(nil); !slices.Contains(b.events, "r: "+unreadableAnswer) {
				t.Errorf("the consumer is told %q", b.events)
			}
		}))
	}
}
