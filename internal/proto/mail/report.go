package mail

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// A report is JSON but for its nodes. Hundreds of those would hold up their worker's bookings for milliseconds.

func (m *Report) encode(w *codec.Writer) {
	rest := *m
	rest.Nodes = nil
	encodeJSON(w, &rest)
	w.Uint(uint64(len(m.Nodes)))
	for i := range m.Nodes {
		m.Nodes[i].encode(w)
	}
}

func decodeReport(r *codec.Reader) *Report {
	m := new(Report)
	decodeJSON(r, m)
	for left := r.Count(); left > 0 && r.Err() == nil; left-- {
		m.Nodes = append(m.Nodes, decodeNodeReport(r))
	}
	return m
}

func (n *NodeReport) encode(w *codec.Writer) {
	w.Fixed(uint64(n.Group))
	w.Uint(uint64(n.Incarnation))
	w.String(string(n.Role))
	w.Uint(n.Term)
	w.Uint(n.Commit)
	w.Bool(n.Serving)
	w.String(n.Trouble)
	w.Bool(n.ShardSilent)
	w.Bool(n.Suspect)
	w.Uint(uint64(n.Version))
	w.Uint(uint64(n.Newest))
	w.Uint(n.Panics)
	w.String(n.LastPanic)
	for _, count := range [...]uint64{n.Reads, n.Writes, n.BytesRead, n.BytesWritten, n.BytesLogged, n.BytesToVote, n.BytesToAnswer} {
		w.Uint(count)
	}
	w.Uint(uint64(n.Born))
	n.Stint.encode(w)
	flags := len(*w)
	if w.Byte(0); n.Placement != nil {
		(*w)[flags] |= hasPlacement
		encodeJSON(w, n.Placement)
	}
	if n.Messages != nil {
		(*w)[flags] |= hasMessages
		n.Messages.encode(w)
	}
}

const hasPlacement, hasMessages = 1, 2

func decodeNodeReport(r *codec.Reader) NodeReport {
	n := NodeReport{
		Group: group.ID(r.Fixed()), Incarnation: store.Incarnation(r.Uint()), Role: Role(r.String()), Term: r.Uint(), Commit: r.Uint(),
		Serving: r.Bool(), Trouble: r.String(), ShardSilent: r.Bool(), Suspect: r.Bool(),
		Version: uint32(r.Uint()), Newest: uint32(r.Uint()), Panics: r.Uint(), LastPanic: r.String(),
		Meter: Meter{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}, BytesToVote: r.Uint(), BytesToAnswer: r.Uint(),
		Born: group.Generation(r.Uint()), Stint: decodeStint(r),
	}
	flags := r.Byte()
	if flags&hasPlacement != 0 {
		n.Placement = new(group.Placement)
		decodeJSON(r, n.Placement)
	}
	if flags&hasMessages != 0 {
		n.Messages = decodeCorrespondence(r)
	}
	return n
}
