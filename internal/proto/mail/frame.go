package mail

import (
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A frame is all the Peer messages that one turn of a worker has for another worker. It names
// its sender once. Each message in it means just what it would have meant alone.

// A Peer message goes from one node of a group to another.
type Peer struct {
	Group       group.ID
	From        group.Node
	Incarnation store.Incarnation
	Signal      Signal
	Raft        *Raft         // with SignalRaft
	Term        uint64        // with SignalAdvanceTerm, SignalResigned, SignalStanding, SignalBehind and those of a proof
	Read        uint64        // with those: it names the reads that the proof is for
	Sum         uint32        // with SignalRaft: of the entry that it names, or 0
	Reach       uint64        // with SignalProved: the sender's last entry, if that is of Term
	Epoch       uint64        // with a vote: the voter's epoch
	Root        state.Root    // from a leader: its snapshot
	Table       state.TableID // with SignalLacking

	Generation group.Generation // of the sender's placement
	Placement  *group.Placement // that one, unless it is the first; it is sent only with SignalAdvanceTerm and SignalPlacement
	// Wall is the sender's clock, Sent its monotonic time, and Echo the latest
	// Sent that it has had from the receiver. Echo bounds how stale Wall is.
	Wall       int64
	Sent, Echo time.Duration
	Host       uint32        // a hash of the name of the machine whose clock Wall is, or 0 if it is not known
	Boot       uint64        // of that machine's kernel: see vouch.Boot
	Uptime     int64         // under that boot, in milliseconds
	Life       time.Duration // left to the sender's worker
	// Latency is that of the sender's shard, counting a call that is under way. Stalled says that it has hung.
	Latency time.Duration
	Stalled bool
	Full    bool // it takes terms, and nothing longer
	Low     bool // see store.Low
	Hurry   bool // from a leader: a node is slow or gone, so repeat a slow write sooner; with SignalResigned, stand at once; with a pre-vote, stand as usual
	// Load is the work of all the groups that the sender's worker leads, in requests a second.
	// With SignalWarm it is that of this group alone.
	Load int

	Committed Place // from a leader, as in a Reply
}

// A Signal says what a Peer message is for. Only SignalRaft, SignalAdvanceTerm, SignalBehind, SignalPlacement and
// SignalProved bear on safety: the rest are hints, which can cost an election at worst.
type Signal uint8

const (
	SignalRaft        Signal = iota
	SignalAdvanceTerm        // store Term: the sender is rejoining
	SignalHello              // the sender has just started
	SignalPing               // to a leader: are you there?
	SignalPong               // yes, and leading
	SignalWarm               // from a leader: load the state, you are next
	SignalWarmed             // loaded
	SignalDamaged            // your record does not read back
	SignalLacking            // nobody has a good copy of Table, which your snapshot names
	SignalResigned           // the sender has stopped leading in Term
	SignalBehind             // from the leader of Term: our log lacks a committed entry, so mark your record as lost
	SignalProve              // from the leader of Term: have you seen a later one?
	SignalProved             // the sender had not, and its claim has stood since
	SignalAskTime            // from a leader, for its whole worker: what time is it?
	SignalTime               // Wall says
	SignalPlacement          // yours is not this one
	SignalNoRoom             // from the leader of Term: a majority has no room for its last entries
	SignalStanding           // the sender has the pre-votes for Term, and is storing its own vote
)

func (s Signal) carriesPlacement() bool { return s == SignalAdvanceTerm || s == SignalPlacement }

// Copy returns a message that shares only its entries' data with m.
func (m *Peer) Copy() *Peer {
	c := *m
	c.Committed = m.Committed.Clone()
	if m.Raft != nil {
		c.Raft = m.Raft.Copy()
	}
	return &c
}

// A sender is the part of a Peer message that is about its worker.
type sender struct {
	node       group.Node
	host       uint32
	wall       int64
	sent, life time.Duration
	load       int
	boot       uint64
	uptime     int64
}

// addPeer begins a frame, unless the letter ends with one that has the same sender.
func (d *draft) addPeer(m *Peer) {
	d.index(m.Group, m.purpose())
	w := &d.body
	if from := (sender{m.From, m.Host, m.Wall, m.Sent, m.Life, m.Load, m.Boot, m.Uptime}); !d.framed || from != d.from {
		d.framed, d.from = true, from
		w.Byte(byte(kindFrame))
		from.encode(w)
	}
	w.Byte(byte(kindPeer))
	m.encode(w)
}

// Numbers that are long as a rule have a fixed size, which is quicker to write and to read.

func (s *sender) encode(w *codec.Writer) {
	w.Byte(byte(s.node))
	w.Fixed(uint64(s.wall))
	w.Fixed(uint64(s.sent))
	w.Fixed(s.boot)
	w.Uint(uint64(s.host))
	w.Int(s.life.Milliseconds())
	w.Int(int64(s.load))
	w.Int(s.uptime)
}

// decodeSender reads what a frame's messages have in common. Each is then decoded over the last.
func (m *Peer) decodeSender(r *codec.Reader) {
	m.From, m.Wall, m.Sent, m.Boot = group.Node(r.Byte()), int64(r.Fixed()), time.Duration(r.Fixed()), r.Fixed()
	m.Host, m.Life, m.Load, m.Uptime = uint32(r.Uint()), milliseconds(r), int(r.Int()), r.Int()
}

func milliseconds(r *codec.Reader) time.Duration { return time.Duration(r.Int()) * time.Millisecond }

const (
	flagStalled byte = 1 << iota
	flagHurry
	flagRoot
	flagMoved
	flagFull
	flagTerm
	flagEpoch
	flagLow
)

func (m *Peer) flags() (flags byte) {
	if m.Stalled {
		flags |= flagStalled
	}
	if m.Full {
		flags |= flagFull
	}
	if m.Low {
		flags |= flagLow
	}
	if m.Hurry {
		flags |= flagHurry
	}
	if m.Root.LogIndex != 0 {
		flags |= flagRoot
	}
	if m.Generation != 0 {
		flags |= flagMoved
	}
	if m.Term != 0 {
		flags |= flagTerm
	}
	if m.Epoch != 0 {
		flags |= flagEpoch
	}
	return flags
}

func (m *Peer) encode(w *codec.Writer) {
	flags := m.flags()
	encodeGroup(w, m.Group)
	w.Fixed(uint64(m.Echo))
	*w = append(*w, byte(m.Signal), flags)
	w.Uint(uint64(m.Incarnation))
	w.Int(m.Latency.Milliseconds())
	if flags&flagTerm != 0 {
		w.Uint(m.Term)
	}
	if flags&flagEpoch != 0 {
		w.Fixed(m.Epoch)
	}
	if root := &m.Root; flags&flagRoot != 0 {
		w.Uint(root.LogIndex)
		w.Uint(root.Term)
		w.Fixed(root.Manifest.Maker)
		w.Fixed(uint64(root.Manifest.Serial)<<16 | uint64(root.Manifest.Pieces))
		w.Fixed(uint64(root.Sum)<<32 | uint64(root.Version))
	}
	if flags&flagMoved != 0 {
		if w.Uint(uint64(m.Generation)); m.Signal.carriesPlacement() {
			m.Placement.Encode(w)
		}
	}
	switch m.Signal {
	case SignalRaft:
		m.Raft.encode(w)
		w.Uint(uint64(m.Sum))
	case SignalLacking:
		m.Table.Encode(w)
	case SignalProve, SignalProved:
		w.Fixed(m.Read)
		w.Uint(m.Reach)
	}
	m.Committed.encode(w)
}

func (m *Peer) decode(r *codec.Reader, room *Raft) {
	m.Raft, m.Sum, m.Read, m.Reach, m.Root, m.Table = nil, 0, 0, 0, state.Root{}, state.TableID{}
	m.Term, m.Epoch, m.Generation, m.Placement = 0, 0, 0, nil
	m.Group, m.Echo, m.Signal = decodeGroup(r), time.Duration(r.Fixed()), Signal(r.Byte())
	flags := r.Byte()
	m.Stalled, m.Hurry, m.Full, m.Low = flags&flagStalled != 0, flags&flagHurry != 0, flags&flagFull != 0, flags&flagLow != 0
	m.Incarnation, m.Latency = store.Incarnation(r.Uint()), milliseconds(r)
	if flags&flagTerm != 0 {
		m.Term = r.Uint()
	}
	if flags&flagEpoch != 0 {
		m.Epoch = r.Fixed()
	}
	if root := &m.Root; flags&flagRoot != 0 {
		root.LogIndex, root.Term, root.Manifest.Maker = r.Uint(), r.Uint(), r.Fixed()
		table, ends := r.Fixed(), r.Fixed()
		root.Manifest.Serial, root.Manifest.Pieces, root.Sum, root.Version = uint32(table>>16), uint16(table), uint32(ends>>32), uint32(ends)
	}
	if flags&flagMoved != 0 {
		if m.Generation = group.Generation(r.Uint()); m.Signal.carriesPlacement() {
			m.Placement = group.DecodePlacement(r)
		}
	}
	switch m.Signal {
	case SignalRaft:
		room.decode(r, m.From)
		m.Raft, m.Sum = room, uint32(r.Uint())
	case SignalLacking:
		m.Table = state.DecodeTableID(r)
	case SignalProve, SignalProved:
		m.Read, m.Reach = r.Fixed(), r.Uint()
	}
	m.Committed.view(r)
}
