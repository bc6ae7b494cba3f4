// Package timecheck compares a machine's clock with those of other machines.
//
// A route outvotes a wrong clock only while its workers are on several machines, and a keeper
// puts them all on one if the rest are down or avoided. So each launcher has its own clock
// checked against the chiefs', and runs no worker while they contradict it.
package timecheck

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
)

const (
	timePath = "/v1/time"

	// tolerance is less than the doubt at which a route's writes wait.
	tolerance  = 1500 * time.Millisecond
	askTimeout = time.Second
	// firstPatience is how long those who are asked first have, before the rest are asked too.
	firstPatience = 50 * time.Millisecond

	// quorum is how many clocks have a right one among them, as in a route of five nodes.
	quorum = 3
	// maxDrift is more than clocks that have not leapt can have parted by when that is first seen. They
	// may part by a second more for each second in which they are not compared.
	maxDrift = 2 * tolerance
)

// A Checker is one machine's part in the comparison.
type Checker struct {
	Self     string // its host
	Topology func() topology.Topology
	Control  *httpjson.Client
	Now      func() time.Time

	past *past
}

// A past is what earlier comparisons have shown.
type past struct {
	mu      sync.Mutex
	vouched time.Time       // when this clock last was
	wrong   map[string]bool // the machines that differed from it then, or have leapt away since
	circles circle.Cache
	passed  atomic.Pointer[reading] // when most machines last agreed with it
}

// HandleTime adds the call of other machines. It needs no instance, so it is answered from the start.
func HandleTime(mux *http.ServeMux, now func() time.Time) {
	mux.HandleFunc("GET "+timePath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, now().UnixMilli()) })
}

// Handle adds the call of this machine's launchers.
func (c Checker) Handle(mux *http.ServeMux) {
	c.past = &past{wrong: map[string]bool{}}
	c.Control = c.Control.Polite()
	mux.HandleFunc("GET "+juryPath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, c.jury()) })
	mux.HandleFunc("GET "+platform.ClockPath, func(w http.ResponseWriter, r *http.Request) {
		ahead, err := c.ahead(r.Context())
		switch {
		case errors.Is(err, errTied):
			httpjson.Refuse(w, http.StatusServiceUnavailable, platform.CodeClockTied, err.Error())
		case errors.Is(err, errAlone):
			httpjson.Refuse(w, http.StatusServiceUnavailable, platform.CodeClockAlone, err.Error())
		case err != nil:
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		default:
			httpjson.Answer(w, ahead.Milliseconds())
		}
	})
}

// ahead returns by how much this machine's clock is ahead of most witnesses', or behind them if it is
// negative. It is 0 if they vouch for it.
func (c Checker) ahead(ctx context.Context) (time.Duration, error) {
	return c.aheadOfJury(ctx, c.jury())
}

func (c Checker) aheadOfJury(ctx context.Context, j jury) (time.Duration, error) {
	ofAll := make(chan time.Duration, 1) // at the same time, since a launcher does not wait for two rounds of silence
	go func() { ofAll <- c.aheadOfAll(ctx, j) }()
	ahead, err := c.aheadOfChiefs(ctx, j)
	//guard:chiefs-do-not-vouch-for-each-others-leap false
	if ahead == 0 && err == nil {
		ahead = <-ofAll
	}
	return ahead, err
}

func (c Checker) aheadOfChiefs(ctx context.Context, j jury) (time.Duration, error) {
	others, asked := j.Chiefs, j.First
	if len(others) == 0 {
		return 0, errAlone
	}
	answers := make(chan answer, len(others))
	c.ask(ctx, others[:asked], answers)
	askTheRest := func() {
		c.ask(ctx, others[asked:], answers)
		asked = len(others)
	}
	late := time.NewTimer(firstPatience)
	defer late.Stop()
	var heard []answer
	leads, agreeing := []time.Duration{0}, 1
	for left := len(others); left > 0; left-- {
		var a answer
		select {
		case a = <-answers:
		case <-late.C:
			askTheRest()
			a = <-answers
		}
		if a.err != nil || a.ahead != 0 {
			askTheRest()
		}
		if a.err != nil {
			continue
		}
		if heard, leads = append(heard, a), append(leads, a.ahead); a.ahead == 0 {
			agreeing++
		}
		//guard:two-machines-do-not-vouch-for-each-other quorum => 2
		if agreeing >= quorum && 2*agreeing > len(others) { // the rest cannot outvote these
			c.past.noteVouched(c.Now(), heard...)
			go c.past.noteLate(c.Now(), answers, left-1-(len(others)-asked))
			return 0, nil
		}
		// Nor can the rest save a clock that is outvoted even if they all agree with it. Its workers wait
		// only briefly for the verdict, so one witness that hangs must not hold that up.
		//guard:witness-that-hangs-delays-no-verdict-against-clock false
		if ahead, _ := judge(append(make([]time.Duration, left-1), leads...)); ahead != 0 {
			ahead, _ = judge(leads)
			return ahead, nil
		}
	}
	if ahead, decided := judge(leads); decided {
		if ahead == 0 {
			c.past.noteVouched(c.Now(), heard...)
		}
		return ahead, nil
	}
	// A single machine that others have joined may have no third clock to ask. It goes on, unless one contradicts it.
	if j.FewSeeds && agreeing == len(leads) {
		if agreeing > 1 {
			return 0, nil
		}
		if j.IsOfFew {
			//guard:machine-does-not-vouch-for-itself errAlone => nil
			return 0, errAlone
		}
	}
	// No verdict stops only a machine that has just started or whose clock has leapt. That would miss two
	// that drift off together, so a tie that may have come so goes against both sides.
	//guard:two-machines-do-not-vouch-for-each-other quorum => 2
	//guard:two-of-three-clocks-may-have-drifted len(leads) > quorum
	if len(leads) >= quorum {
		if ahead := c.past.drift(c.Now(), heard); ahead != 0 {
			return ahead, nil
		}
	}
	if agreeing > 1 {
		return 0, errTied
	}
	return 0, errors.New("no seed or keeper that answers agrees with this machine's clock")
}

// A jury is all that a comparison needs of the list of machines.
type jury struct {
	Chiefs []topology.Machine `json:"chiefs"`
	First  int                `json:"first"`
	// Bystanders are asked too about a clock that is new, or has been set.
	Bystanders []topology.Machine `json:"bystanders"`
	// FewSeeds says that there are under three, and IsOfFew that this machine is one of them.
	FewSeeds bool `json:"few_seeds"`
	IsOfFew  bool `json:"is_of_few"`
}

func (c Checker) jury() jury {
	chiefs, first := c.chiefs()
	few := c.Topology().FewSeeds()
	return jury{chiefs, first, c.bystanders(chiefs), few != nil, slices.Contains(few, c.Self)}
}

// chiefs returns the machines that judge this one's clock, and how many of them are asked at first. A large
// cluster's are spared: that is only as many as can vouch for it, and each machine begins with another.
func (c Checker) chiefs() (chiefs []topology.Machine, first int) {
	t := c.Topology()
	chiefs = c.past.circles.Of(t, c.Self).Chiefs
	if circle.IsSmall(t) {
		return chiefs, len(chiefs)
	}
	own := xxhash.Sum64String(c.Self) % uint64(len(chiefs))
	return slices.Concat(chiefs[own:], chiefs[:own]), min(max(quorum-1, len(chiefs)/2), len(chiefs))
}

var errAlone = errors.New("there is no other clock to compare this machine's with")

var errTied = errors.New("too few seeds and keepers that answer agree with this machine's clock")

// judge is given a clock's lead on each that has answered, itself included. It is outvoted if most of them
// contradict it the same way. It is vouched for if a quorum is no earlier and a quorum no later, as the
// middle one of five is, however far apart they are.
func judge(leads []time.Duration) (ahead time.Duration, decided bool) {
	slices.Sort(leads)
	n := len(leads)
	if ahead := max(leads[(n-1)/2], 0) + min(leads[n/2], 0); ahead != 0 {
		return ahead, true
	}
	//guard:two-machines-do-not-vouch-for-each-other insert const quorum = 2
	return 0, n >= quorum && leads[quorum-1] <= 0 && leads[n-quorum] >= 0
}

// noteVouched notes the answers of a comparison that this clock has passed.
func (p *past) noteVouched(at time.Time, answers ...answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at.Before(p.vouched) {
		return
	}
	p.vouched = at
	for _, a := range answers {
		p.wrong[a.host] = a.ahead != 0
	}
}

// noteLate is noteVouched for the answers that the verdict did not wait for.
func (p *past) noteLate(at time.Time, answers <-chan answer, count int) {
	for range count {
		if a := <-answers; a.err == nil {
			p.noteVouched(at, a)
		}
	}
}

// drift returns this clock's lead on a machine that may be right, or 0 if it has none. A machine is
// wrong if it was so when this one was vouched for, or is further off than this one can have drifted since.
func (p *past) drift(now time.Time, answers []answer) (ahead time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	most := maxDrift
	if !p.vouched.IsZero() {
		//guard:clocks-drift-while-they-are-not-compared skip
		most += now.Sub(p.vouched)
	}
	for _, a := range answers {
		p.wrong[a.host] = a.ahead != 0 && p.wrong[a.host] || a.ahead.Abs() >= most
		if !p.wrong[a.host] {
			ahead = cmp.Or(ahead, a.ahead)
		}
	}
	return ahead
}

type answer struct {
	host  string
	ahead time.Duration
	err   error
}

// ask sends one answer for each machine. A call that is cancelled costs its connection, so
// those that turn out not to be needed run on.
func (c Checker) ask(ctx context.Context, machines []topology.Machine, answers chan<- answer) {
	for _, m := range machines {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
			defer cancel()
			ahead, err := c.aheadOf(ctx, m)
			answers <- answer{m.Host, ahead, err}
		}()
	}
}

// aheadOf returns the least by which this clock differs from a machine's, or 0 if that is tolerable.
// A slow answer thus never counts against either.
func (c Checker) aheadOf(ctx context.Context, m topology.Machine) (time.Duration, error) {
	before := c.Now()
	var milliseconds int64
	if err := c.Control.Get(ctx, m.Control, timePath, &milliseconds); err != nil {
		return 0, err
	}
	theirs := time.UnixMilli(milliseconds)
	if ahead := before.Sub(theirs); ahead > tolerance {
		return ahead, nil
	}
	if ahead := c.Now().Sub(theirs); ahead < -tolerance {
		return ahead, nil
	}
	return 0, nil
}
