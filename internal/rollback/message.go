package rollback

import (
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A Duty is what a question asks of a machine.
type Duty byte

const (
	ToLook   Duty = iota // to meet one standing, and say all that it knows better
	ToSave               // the same, and if it then holds that mark, to answer once it is saved
	ToMeet               // to meet many
	ToRelay              // to have a section do that
	ToCensus             // to have every machine meet one standing
)

// A Question is one machine's part in a round.
type Question struct {
	Number            uint64 // which its answer repeats
	Duty              Duty
	Section, Sections int // that is to be asked, of so many
	Standings         []Standing
	// Slack is how much longer than usual its asker waits, because of an overload.
	Slack time.Duration
}

// An Answer has a finding for each standing of its question.
type Answer struct {
	Number   uint64
	Findings []Finding

	// Next is only for a census. A chief says how long after the petition came another is due, and a relay how long after the first half its section answered.
	Next time.Duration
	// Pause is by how much a chief's censuses are further apart than usual, because of an overload.
	Pause time.Duration
	// Stutters says that a chief keeps pausing, so that another would do better.
	Stutters bool

	// These are only for a look or a save. Run is that of the standing.
	Run store.Boot
	// Time is by the machine's clock, and Steady by one that is never set.
	Time, Steady time.Duration
	// Unbroken is for how long the process that answers has run without a gap.
	Unbroken time.Duration
	Saved    Mark
	// Runs has what the machine remembers of the shard's runs, if that is not just the standing's.
	Runs []byte
}

// A Post carries questions. It never blocks.
type Post interface {
	// Send sends a datagram. unheard says that none has lately come from there.
	Send(to Machine, q *Question, unheard bool)
	// Call asks by other means, since a firewall may pass nothing else, and only a call shows that nothing listens.
	// It costs ten times as much. Its outcome is told to Hear or Refused, unless it takes too long.
	Call(to Machine, q Question)
}

// A Machine is one that is asked.
type Machine struct {
	Host, Address string
	Seed          bool
	Front         bool // it has no shard
	Gateway       bool // it has one
}

const (
	// MaxSize is the most that a message takes, but for an answer's Runs.
	MaxSize = 1350
	// maxStandings is how many findings fit that.
	maxStandings = 48
	headerSize   = 20
)

func writeMark(w *codec.Writer, step uint64, tag Tag) {
	w.Uint(step)
	*w = append(*w, byte(tag>>8), byte(tag))
}

func readMark(r *codec.Reader) Mark { return Mark{Step(r.Uint()), Tag(r.Byte())<<8 | Tag(r.Byte())} }

func (s *Standing) write(w *codec.Writer) {
	w.Uint(uint64(s.Shard))
	w.Fixed(uint64(s.Run))
	w.Uint(s.Count)
	writeMark(w, uint64(s.Mark.Step), s.Mark.Tag)
	w.Uint(uint64(len(s.Follows)))
	for _, m := range s.Follows {
		writeMark(w, uint64(s.Mark.Step-m.Step), m.Tag)
	}
}

// Append appends the question's bytes to b.
func (q *Question) Append(b []byte) []byte {
	w := codec.Writer(b)
	w.Fixed(q.Number)
	w.Byte(byte(q.Duty))
	w.Uint(uint64(q.Section))
	w.Uint(uint64(q.Sections))
	w.Uint(uint64(q.Slack / ms))
	w.Uint(uint64(len(q.Standings)))
	for i := range q.Standings {
		q.Standings[i].write(&w)
	}
	return w
}

// ParseQuestion keeps none of b.
func ParseQuestion(b []byte) (Question, error) {
	r := codec.NewReader(b)
	q := Question{Number: r.Fixed(), Duty: Duty(r.Byte()), Section: int(r.Uint()), Sections: int(r.Uint())}
	q.Slack = time.Duration(min(r.Uint(), uint64(maxWait/ms))) * ms
	q.Standings = make([]Standing, r.Count())
	follows := make([]Mark, 0, r.Len()/3)
	for i := range q.Standings {
		s := Standing{Shard: int(r.Uint()), Run: store.Boot(r.Fixed()), Count: r.Uint(), Mark: readMark(&r)}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			m := readMark(&r)
			follows = append(follows, Mark{s.Mark.Step - m.Step, m.Tag})
			s.Follows = follows[len(follows)-len(s.Follows)-1 : len(follows) : len(follows)]
		}
		q.Standings[i] = s
	}
	ofOne := q.Duty != ToMeet && q.Duty != ToRelay
	if q.Duty > ToCensus || ofOne && len(q.Standings) != 1 || len(q.Standings) > maxStandings ||
		q.Duty == ToRelay && (q.Section < 0 || q.Section >= q.Sections || q.Sections > maxAsked) {
		r.Fail()
	}
	return q, r.Err()
}

// Append appends the answer's bytes to b.
func (a *Answer) Append(b []byte) []byte {
	w := codec.Writer(b)
	w.Fixed(a.Number)
	w.Uint(uint64(len(a.Findings)))
	for _, f := range a.Findings {
		if w.Bool(f != Finding{}); f != (Finding{}) {
			w.Uint(f.Count)
			writeMark(&w, uint64(f.High.Step), f.High.Tag)
			writeMark(&w, uint64(f.Low.Step), f.Low.Tag)
		}
	}
	if w.Bool(a.Run != 0); a.Run != 0 {
		w.Fixed(uint64(a.Run))
		w.Int(int64(a.Time))
		w.Int(int64(a.Steady - a.Time))
		w.Int(int64(a.Unbroken))
		writeMark(&w, uint64(a.Saved.Step), a.Saved.Tag)
		w.Bytes(a.Runs)
	} else {
		w.Int(int64(a.Next))
		w.Int(int64(a.Pause))
		w.Bool(a.Stutters)
	}
	return w
}

// ParseAnswer keeps b only in Runs.
func ParseAnswer(b []byte) (Answer, error) {
	r := codec.NewReader(b)
	a := Answer{Number: r.Fixed(), Findings: make([]Finding, r.Count())}
	for i := range a.Findings {
		if r.Bool() {
			a.Findings[i] = Finding{r.Uint(), readMark(&r), readMark(&r)}
		}
	}
	if r.Bool() {
		a.Run, a.Time = store.Boot(r.Fixed()), time.Duration(r.Int())
		a.Steady, a.Unbroken = a.Time+time.Duration(r.Int()), time.Duration(r.Int())
		a.Saved, a.Runs = readMark(&r), r.Bytes()
	} else {
		a.Next, a.Pause, a.Stutters = time.Duration(r.Int()), time.Duration(r.Int()), r.Bool()
	}
	return a, r.Err()
}
