package witness

import (
	"context"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard/tally"
	"github.com/ferrybook/mayfly/store"
)

// This file carries a census from a shard to its taker, from that to the relays, and from those to every machine.

// A standing is how far a shard believes that it has come.
type standing struct {
	Shard int        `json:"shard"`
	Boot  store.Boot `json:"boot"`
	Count uint64     `json:"count"`
	Step  tally.Step `json:"step"` // the last that it has stored
}

// A duty is a machine's part in a census.
type duty byte

const (
	toAnswer duty = iota
	toRelay
	toTake
)

// A summons asks a machine to do its part.
type summons struct {
	Number    uint64     `json:"-"` // which a datagram's answer repeats
	Duty      duty       `json:"duty"`
	Section   int        `json:"section,omitempty"` // that is to be asked, of so many
	Sections  int        `json:"sections,omitempty"`
	Standings []standing `json:"standings"`
}

func (s summons) encode() []byte {
	w := make(codec.Writer, 0, 32+24*len(s.Standings))
	w.Fixed(s.Number)
	w.Byte(byte(s.Duty))
	w.Uint(uint64(s.Section))
	w.Uint(uint64(s.Sections))
	w.Uint(uint64(len(s.Standings)))
	for _, own := range s.Standings {
		w.Uint(uint64(own.Shard))
		w.Fixed(uint64(own.Boot))
		w.Uint(own.Count)
		w.Uint(uint64(own.Step))
	}
	return codec.Seal(w, version, []byte(censusPath))
}

func decodeSummons(sealed []byte) (summons, error) {
	b, err := codec.Open(sealed, version, []byte(censusPath))
	if err != nil {
		return summons{}, err
	}
	r := codec.NewReader(b)
	s := summons{r.Fixed(), duty(r.Byte()), int(r.Uint()), int(r.Uint()), make([]standing, r.Count())}
	for i := range s.Standings {
		s.Standings[i] = standing{int(r.Uint()), store.Boot(r.Fixed()), r.Uint(), tally.Step(r.Uint())}
	}
	return s, r.Err()
}

// A finding says how far a shard has been seen to come. Each part is zero unless that is beyond its standing.
type finding struct {
	Count uint64     `json:"count,omitempty"` // see [recollection.furthest]
	Step  tally.Step `json:"step,omitempty"`
}

// findings answer the standings of a summons.
type findings []finding

// raise changes f, and returns it.
func (f findings) raise(other findings) findings {
	for i, seen := range other {
		f[i] = finding{max(f[i].Count, seen.Count), max(f[i].Step, seen.Step)}
	}
	return f
}

func (f findings) encode(number uint64) []byte {
	w := make(codec.Writer, 0, 16+2*len(f))
	w.Fixed(number)
	w.Uint(uint64(len(f)))
	for _, seen := range f {
		w.Uint(seen.Count)
		w.Uint(uint64(seen.Step))
	}
	return w
}

func decodeFindings(b []byte) (number uint64, f findings, _ error) {
	r := codec.NewReader(b)
	number, f = r.Fixed(), make(findings, r.Count())
	for i := range f {
		f[i] = finding{r.Uint(), tally.Step(r.Uint())}
	}
	return number, f, r.Err()
}

// maxPolled bounds the machines of a poll. A summons's number is its poll's, plus its machine's place.
const maxPolled = 1 << 16

// maxLates is after how many slow answers in a row a machine is treated as a silent one.
const maxLates = 3

// A pace says how long a machine may owe an answer.
type pace struct {
	again              time.Duration // until it is asked again, and that grows
	patience, ifSilent time.Duration // until it is done without; the second, if it has been, or keeps being later than that
}

// A poll is one summons to some machines.
type poll struct {
	summons
	pace
	to    []*respondent
	began time.Time

	ended, called []bool // by machine
	over          bool   // the next two no longer change
	found         findings
	first         string // the host that answered first, if any has
}

// A respondent is what a pollster has learnt of a machine.
type respondent struct {
	host, address string
	datagram      time.Time // when it last answered by one
	called        time.Time
	needsCalls    bool // one has got through, and datagrams have not
	silent        bool
	lates         int // its answers since the last prompt one
}

// A pollster sends summonses by datagram, and calls the machines that those do not reach. Nothing in it blocks.
type pollster struct {
	control *httpjson.Client

	mu          sync.Mutex
	post        *datagram.Client
	respondents map[[2]string]*respondent // by host and address
	polls       map[uint64]*poll          // by number
	past        []*poll                   // those that are over, and may yet be answered
}

func newPollster(link auth.Security, control *httpjson.Client) *pollster {
	s := &pollster{control: control, post: datagram.NewClient(link), respondents: map[[2]string]*respondent{}, polls: map[uint64]*poll{}}
	// The socket outlives every poll, which would otherwise take all machines for silent.
	runtime.AddCleanup(s, (*datagram.Client).Close, s.post)
	return s
}

func (s *pollster) begin(to []topology.Machine, asked summons, pace pace) *poll {
	p := &poll{summons: asked, pace: pace, began: time.Now(), ended: make([]bool, len(to)), called: make([]bool, len(to)), found: make(findings, len(asked.Standings))}
	p.Number = (rand.Uint64() ^ uint64(p.began.UnixNano())) * maxPolled // a snapshot has the generator's state
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.past) > 0 && p.began.Sub(s.past[0].began) > askTimeout {
		delete(s.polls, s.past[0].Number)
		s.past = s.past[1:]
	}
	s.polls[p.Number] = p
	for i, m := range to {
		key := [2]string{m.Host, m.Control}
		if s.respondents[key] == nil {
			s.respondents[key] = &respondent{host: m.Host, address: m.Control}
		}
		p.to = append(p.to, s.respondents[key])
		s.send(p, i)
	}
	return p
}

// send's caller holds mu.
func (s *pollster) send(p *poll, i int) {
	to, asked := p.to[i], p.summons
	if asked.Number += uint64(i); p.began.Sub(to.datagram) > CountEvery {
		s.post.Find(to.address)
	}
	s.post.Send(to.address, asked.encode())
}

// tend does what is due, and reports whether each machine has answered, failed or had its time.
func (s *pollster) tend(ctx context.Context, p *poll) (over bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.collect(now)
	waited := now.Sub(p.began)
	late := p.isDue(waited)
	p.over = true
	for i, to := range p.to {
		if p.ended[i] {
			continue
		}
		// One that has lately answered a datagram is only late, and a call would add to its load.
		tries := waited >= slowPatience && now.Sub(to.datagram) > CountEvery && now.Sub(to.called) > CountEvery
		//guard:census-calls-machine-that-gets-no-datagrams !p.called[i] => false
		if !p.called[i] && (to.needsCalls || tries) {
			p.called[i], to.called = true, now
			go s.call(ctx, p, i)
		}
		//guard:census-gives-each-machine-its-time true
		if waited >= p.patience || to.silent && waited >= p.ifSilent {
			p.ended[i], to.silent = true, true
			continue
		}
		//guard:census-repeats-summons-that-may-be-lost ; late => ; late && false
		if p.over = false; late {
			s.send(p, i)
		}
	}
	if p.over {
		s.past = append(s.past, p)
	}
	return p.over
}

// isDue reports whether to ask again now. That is soon if another machine has answered, so that a loss is likelier than an overload.
func (p *poll) isDue(waited time.Duration) bool {
	if waited < p.again || p.first == "" && waited < slowPatience {
		return false
	}
	p.again = 2 * waited
	return true
}

// collect's caller holds mu.
func (s *pollster) collect(now time.Time) {
	for b := s.post.Receive(); b != nil; b = s.post.Receive() {
		number, found, err := decodeFindings(b)
		i := int(number % maxPolled)
		if p := s.polls[number-uint64(i)]; err == nil && p != nil && i < len(p.to) {
			p.to[i].datagram, p.to[i].needsCalls = now, false
			p.hear(i, found)
		}
	}
}

func (s *pollster) call(ctx context.Context, p *poll, i int) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var found findings
	to := p.to[i]
	err := s.control.Do(ctx, http.MethodPost, to.address, censusPath, p.summons, &found)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch to.needsCalls = err == nil && time.Since(to.datagram) > CountEvery; {
	case err == nil:
		p.hear(i, found)
	case ctx.Err() != nil:
		p.called[i] = false
	case !p.ended[i]:
		p.ended[i], to.silent = true, true
	}
}

func (p *poll) hear(i int, found findings) {
	if to := p.to[i]; time.Since(p.began) < p.ifSilent {
		to.silent, to.lates = false, 0
	} else if to.lates++; to.lates >= maxLates {
		to.silent = true
	}
	if p.over || len(found) != len(p.found) {
		return
	}
	p.found.raise(found)
	if p.ended[i] = true; p.first == "" {
		p.first = p.to[i].host
	}
}
