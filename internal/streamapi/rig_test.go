package streamapi

import (
	"context"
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

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/streams/upkeep"
	"github.com/ferrybook/mayfly/internal/verify/solo"
)

// counting is the machine, but answers an empty query with the bytes in its rows, but for the one that each gateway has.
type counting struct{ streams.Machine }

func (m counting) Query(tx state.Tx, query []byte) []byte {
	if len(query) > 0 {
		return m.Machine.Query(tx, query)
	}
	size := 0
	for key, value := range tx.Scan("") {
		if !strings.HasPrefix(key, "t") {
			size += len(key) + len(value)
		}
	}
	return []byte(strconv.Itoa(size))
}

// A rig is a server on the real machine and Tx, with no replication, in simulated time.
type rig struct {
	t       *testing.T
	greet   func() // has a gateway begin to. Only a TTL needs that, and other tests let days pass
	mux     *http.ServeMux
	grant   *auth.Grant // of every caller
	sweeper *upkeep.Sweeper
	version uint32 // of new groups

	mu      sync.Mutex
	groups  map[string]*testGroup
	changed chan struct{}
	// before and after, if set, see each op on its way in and out. An error is what its sender gets.
	before, after func(streams.Op) error
	travel        func(streams.Op) // if set, holds up each op for as long as it likes
	queries       int
	tailFails     error
	down          string // the name of a group that does not answer
	stalled       bool   // no group answers, or logs anything
	cutOff        bool   // the groups serve, but no gateway reaches them
	unswept       bool   // no sweep comes
	revertible    bool   // the groups have predecessors
}

type testGroup struct {
	*solo.Group
	history []state.Decision
}

// inRig runs a test, and then lets what it began come to its end.
func inRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, version: streams.Version, grant: auth.Anyone, changed: make(chan struct{})}
		first := r.newServer()
		r.mux = r.gatewayOf(first)
		defer time.Sleep(2 * eventsLast)
		r.sweeper = &upkeep.Sweeper{Groups: upkeep.Groups{Call: r.Do}, Lineage: r.lineage, Idle: r.idle}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go r.sweeper.Run(ctx)
		r.greet = sync.OnceFunc(func() { go first.greet(ctx) })
		test(r)
	})
}

func (r *rig) newServer() *server {
	return newServer(r, rand.Uint64(), func() { r.t.Error("a gateway is taken for a resumed one") })
}

func (r *rig) newGateway() *http.ServeMux { return r.gatewayOf(r.newServer()) }

func (r *rig) gatewayOf(s *server) *http.ServeMux {
	mux := http.NewServeMux()
	for _, c := range calls {
		mux.HandleFunc(c.method+" "+c.path, func(w http.ResponseWriter, req *http.Request) { s.serve(c.serve, r.grant, w, req) })
	}
	return mux
}

func (r *rig) newGroup(now int64) *testGroup {
	release, _ := state.Describe(counting{})
	return &testGroup{Group: solo.New(solo.Config{
		Release: release, Version: r.version, Now: now,
		Panicked: func(p *state.Panic) { r.t.Errorf("%v\n%s", p, p.Stack) }, Stuck: func(err error) { r.t.Error(err) },
	})}
}

func (r *rig) Create(context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.groups == nil {
		r.groups = map[string]*testGroup{}
		for _, name := range streams.GroupNames() {
			r.groups[name] = r.newGroup(time.Now().UnixMilli())
		}
	}
	return nil
}

func (r *rig) lineage(context.Context) (upkeep.Lineage, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return upkeep.Lineage{Final: !r.revertible}, nil
}

// idle has each group sleep as soon as it may, so that a chore is done only if it keeps its group awake.
func (r *rig) idle(_ context.Context, name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.groups[name]
	return r.unswept || g == nil || g.Due() == 0 || time.Until(time.UnixMilli(g.Due())) > 5*time.Second
}

func (g *testGroup) catchUp() {
	if behind := time.Now().UnixMilli() - g.Now; behind > 0 {
		g.Advance(time.Duration(behind) * time.Millisecond)
	}
}

func (r *rig) Do(_ context.Context, name string, request mail.Request) (o state.Outcome, err error) {
	r.mu.Lock()
	travel := r.travel
	r.mu.Unlock()
	if ops, _ := streams.DecodeOps(request.Body); travel != nil && request.Verb == mail.Write {
		travel(ops[0])
	}
	time.Sleep(5 * time.Millisecond)
	defer time.Sleep(5 * time.Millisecond)
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.groups[name]
	if g == nil {
		return o, errNoGroup
	}
	if name == r.down || r.stalled || r.cutOff {
		return o, errUnavailable
	}
	if g.catchUp(); request.Verb == mail.Read {
		if !request.Recheck {
			r.queries++
		}
		return g.Read(request.Scope, request.Body), nil
	}
	ops, _ := streams.DecodeOps(request.Body)
	if len(request.Body) > state.MaxBody || len(ops) == 0 {
		r.t.Errorf("a command has %d bytes and %d ops", len(request.Body), len(ops))
	}
	if r.before != nil {
		if err := r.before(ops[0]); err != nil {
			return o, err
		}
	}
	if o = g.Write(request.Command); len(g.history) == 0 || o.Index > g.history[len(g.history)-1].Index {
		g.history = append(g.history, state.Decision{Index: o.Index, At: o.At, Command: request.Command, Status: o.Status, Answer: o.Answer})
		close(r.changed)
		r.changed = make(chan struct{})
	}
	if r.after != nil {
		err = r.after(ops[0])
	}
	return o, err
}

func (r *rig) Tail(_ context.Context, name string, from uint64, wait time.Duration) (state.Page, error) {
	for timeout := time.After(wait); ; {
		r.mu.Lock()
		history, changed, err := r.groups[name].history, r.changed, r.tailFails
		r.mu.Unlock()
		if err != nil {
			return state.Page{}, err
		}
		if i := slices.IndexFunc(history, func(d state.Decision) bool { return d.Index >= from }); i >= 0 {
			return state.Page{Decisions: history[i:], Next: history[len(history)-1].Index + 1}, nil
		}
		select {
		case <-changed:
		case <-timeout:
			return state.Page{Next: from}, nil
		}
	}
}

// with changes the rig while it runs.
func (r *rig) with(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// stall lets time pass in which the groups log nothing.
func (r *rig) stall(d time.Duration) {
	r.stored() // which brings them up to now
	r.with(func() { r.stalled = true })
	time.Sleep(d)
	r.with(func() {
		for _, g := range r.groups {
			g.Now = time.Now().UnixMilli() - 1
			g.catchUp() // which fires the timers that were held up
		}
		r.stalled = false
	})
}

// backup returns what puts a stream's group back to how it is now. Its indexes then leap, as after a restore.
func (r *rig) backup(path string) (restore func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	name := streams.GroupNames()[streams.GroupOf(path)]
	kept := slices.Clone(r.groups[name].history)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		g, reached := r.newGroup(kept[0].At), r.groups[name].Read(streams.Scope, nil).Index
		for _, d := range kept {
			if g.Read(streams.Scope, nil).Index < d.Index-1 {
				g.Leap(d.Index - 1)
			}
			g.Write(d.Command)
		}
		g.Leap(state.Floor(max(uint64(time.Now().UnixMilli()), state.TimeAbove(reached))))
		g.history, r.groups[name] = kept, g
	}
}

// stored returns the bytes in all groups' rows.
func (r *rig) stored() (size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range r.groups {
		g.catchUp()
		n, _ := strconv.Atoi(string(g.Read(streams.Scope, nil).Answer))
		size += n
	}
	return size
}

type answer struct{ *httptest.ResponseRecorder }

func (a answer) next() string { return a.Header().Get(headerNext) }
func (a answer) text() string { return a.Body.String() }

// do makes a request, with Content-Type text/plain unless the headers, which are names and values, say otherwise.
func (r *rig) do(method, target, body string, headers ...string) answer {
	if !strings.HasPrefix(target, "/") {
		target = Prefix + target
	}
	request := httptest.NewRequest(method, target, strings.NewReader(body))
	request.Header.Set("Content-Type", "text/plain")
	for h := range slices.Chunk(headers, 2) {
		request.Header.Set(h[0], h[1])
	}
	if request.Header.Get(headerTTL) != "" {
		r.greet()
	}
	a := answer{httptest.NewRecorder()}
	r.mux.ServeHTTP(a, request)
	return a
}

// want is do for a request that must get a status.
func (r *rig) want(status int, method, target, body string, headers ...string) answer {
	r.t.Helper()
	a := r.do(method, target, body, headers...)
	if a.Code != status {
		r.t.Errorf("%s %s %.80q got %d, want %d: %.300s", method, target, headers, a.Code, status, a.text())
	}
	return a
}

// holds demands that a stream has exactly some bytes from an offset on.
func (r *rig) holds(path, from, want string) {
	r.t.Helper()
	var got strings.Builder
	for {
		a := r.want(200, "GET", path+"?offset="+from, "")
		if got.WriteString(a.text()); a.Code != 200 || a.Header().Get(headerUpToDate) == "true" {
			break
		}
		from = a.next()
	}
	if got.String() != want {
		r.t.Errorf("%s holds %d bytes, %.60q, want %d, %.60q", path, got.Len(), got.String(), len(want), want)
	}
}

// later makes a request in the background.
func (r *rig) later(method, target, body string, headers ...string) func() answer {
	done := make(chan answer, 1)
	go func() { done <- r.do(method, target, body, headers...) }()
	return func() answer { return <-done }
}

func producer(id string, epoch, seq int) []string {
	return []string{headerProducerID, id, headerProducerEpoch, strconv.Itoa(epoch), headerProducerSeq, strconv.Itoa(seq)}
}

// pattern returns n bytes in which no stretch is like its neighbours.
func pattern(n int) string {
	var b strings.Builder
	for i := 0; b.Len() < n; i++ {
		b.WriteString(strconv.Itoa(i) + " ")
	}
	return b.String()[:n]
}
