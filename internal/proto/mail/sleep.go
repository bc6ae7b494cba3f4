package mail

import (
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// An End is where a group's log ended, by the word of the leader of a term. The zero End is unknown.
type End struct {
	Term     uint64 `json:"term"`
	LogIndex uint64 `json:"log_index"`
}

// A Wake goes from a group client to the keeper of the dynamic crews, and asks where a group runs. It is repeated until a Seat has helped.
type Wake struct {
	Group       group.ID
	GroupClient string
	Crew        group.Crew // where the group client has looked
	// Called says that a call waits. Otherwise only followers do, who lack nothing up to End. They let the
	// group sleep if its log ends there, and the group client is told if it wakes within Vigil.
	Called bool
	End    End
	// Prove, unless 0, is the Tag of the group client's latest Follow. It asks for proof that nothing is committed beyond End.
	Prove uint64
}

// Vigil is how long a keeper and a group client remember what they have said to each other of a sleeping group.
const Vigil = 10 * time.Second

// A Seat answers a Wake. It is a hint, but for Proved.
type Seat struct {
	Group group.ID
	Crew  group.Crew // 0 if the group is asleep, or unknown; group.DynamicCrews itself while it waits for a seat
	End   End        // at which it is asleep, if it is
	// Proved, unless 0, is the Prove of a Wake. The store has shown that nothing beyond End was committed when that came.
	Proved    uint64
	IdleAfter time.Duration // 0 if groups do not sleep
}

// A Sleep goes from a keeper to a dynamic crew's slots. It is a GiveUp after which nobody runs the nodes.
type Sleep struct {
	Groups []Sleeper `json:"groups"`
}

// A Sleeper is one group of a Sleep.
type Sleeper struct {
	Group group.ID `json:"group,string"`
	Moves uint32   `json:"moves"` // as in a GiveUp
	End   End      `json:"end"`
	Due   int64    `json:"due,omitempty"` // when it must be woken, in Unix milliseconds by its nodes' clocks, or 0
	Era   uint64   `json:"era,omitempty"` // the first for which it must be woken, or 0 if it has no peers

	Alarms uint64 `json:"alarms,omitempty"` // as in its Correspondence
	Alarm  string `json:"alarm,omitempty"`
}

// A Stint is what a node in a dynamic crew adds to its report.
type Stint struct {
	Moves    uint32        // of its assignment, and never 0
	Leaving  bool          // it has been told to sleep, or has been given up
	Watchful bool          // a deadline is pending while its time is in doubt, so sleep might put that off
	Calls    uint64        // that it has had as leader, but for those of followers
	Covered  uint64        // the log index of its snapshot
	Snapshot uint32        // tells its snapshot from others at that log index
	Due      time.Duration // until it has work that no call causes, or 0 if it never will
	Clock    int64         // what the group's clocks show, in Unix milliseconds, if it could sleep until Due; or 0
	Waited   time.Duration // for which it has done nothing but wait for replies to its messages, or 0
	Awaits   string        // the group that has meanwhile been silent for longest, if any has been asked
}

func (*Wake) kind() kind  { return kindWake }
func (*Seat) kind() kind  { return kindSeat }
func (*Sleep) kind() kind { return kindSleep }

func (e End) encode(w *codec.Writer) {
	w.Uint(e.Term)
	w.Uint(e.LogIndex)
}

func (m *Wake) encode(w *codec.Writer) {
	encodeGroup(w, m.Group)
	w.String(m.GroupClient)
	w.Uint(uint64(m.Crew))
	w.Bool(m.Called)
	m.End.encode(w)
	w.Uint(m.Prove)
}

func decodeWake(r *codec.Reader) *Wake {
	return &Wake{Group: decodeGroup(r), GroupClient: r.String(), Crew: group.Crew(r.Uint()), Called: r.Bool(), End: End{r.Uint(), r.Uint()}, Prove: r.Uint()}
}

func (m *Seat) encode(w *codec.Writer) {
	encodeGroup(w, m.Group)
	w.Uint(uint64(m.Crew))
	m.End.encode(w)
	w.Uint(m.Proved)
	w.Int(m.IdleAfter.Milliseconds())
}

func decodeSeat(r *codec.Reader) *Seat {
	return &Seat{Group: decodeGroup(r), Crew: group.Crew(r.Uint()), End: End{r.Uint(), r.Uint()}, Proved: r.Uint(), IdleAfter: milliseconds(r)}
}

const isLeaving, isWatchful, hasWaited = 1, 2, 4

func (s Stint) encode(w *codec.Writer) {
	if w.Uint(uint64(s.Moves)); s.Moves != 0 {
		var flags byte
		if s.Leaving {
			flags |= isLeaving
		}
		if s.Watchful {
			flags |= isWatchful
		}
		if s.Waited != 0 {
			flags |= hasWaited
		}
		w.Byte(flags)
		w.Uint(s.Calls)
		w.Uint(s.Covered)
		w.Uint(uint64(s.Snapshot))
		w.Int(int64(s.Due))
		if w.Int(s.Clock); s.Waited != 0 {
			w.Int(int64(s.Waited))
			w.String(s.Awaits)
		}
	}
}

func decodeStint(r *codec.Reader) Stint {
	moves := uint32(r.Uint())
	if moves == 0 {
		return Stint{}
	}
	flags := r.Byte()
	s := Stint{Moves: moves, Leaving: flags&isLeaving != 0, Watchful: flags&isWatchful != 0, Calls: r.Uint(), Covered: r.Uint(), Snapshot: uint32(r.Uint()), Due: time.Duration(r.Int()), Clock: r.Int()}
	if flags&hasWaited != 0 {
		s.Waited, s.Awaits = time.Duration(r.Int()), r.String()
	}
	return s
}
