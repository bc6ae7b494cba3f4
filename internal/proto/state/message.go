package state

import "github.com/ferrybook/mayfly/internal/base/codec"

// These are the root package's, as [Machine] is.
type (
	Address = struct {
		Group string
		ID    uint64
		Scope string
	}

	Reply = struct {
		From   Address
		Answer []byte
		Err    error
	}

	Correspondent = interface {
		Replied(tx Tx, name string, command []byte, r Reply)
		Recheck(tx Tx, group string)
	}
)

// A Kind says what a command with an Envelope is.
type Kind uint8

const (
	// Message is a write that a group has sent.
	Message Kind = iota + 1
	// Settlement takes a row out of the outbox, and runs Replied or Recheck. Only a leader makes one.
	// In the history it has the message's name for an ID, no body, and as its answer what the machine gave to Note.
	Settlement
	// NewEra begins an era. Only a leader makes one, and it is not in the history.
	NewEra
)

// An Envelope comes with each command that is no client's and no timer's.
type Envelope struct {
	Kind Kind
	// These are a Message's: who sends it, in which era, and under which version of the machine.
	From    Address
	Era     uint64
	Version uint32
}

// Is reports whether the command has an envelope of a kind.
func (c Command) Is(k Kind) bool { return c.Envelope != nil && c.Envelope.Kind == k }

// HasReceipt reports whether the command is remembered under its ID. Those that a leader makes are not.
func (c Command) HasReceipt() bool {
	return c.Due == 0 && (c.Envelope == nil || c.Envelope.Kind == Message)
}

func (e *Envelope) size() int {
	if e.Kind != Message {
		return 3
	}
	return len(e.From.Group) + len(e.From.Scope) + 24
}

// Encode appends the envelope to w.
func (e *Envelope) Encode(w *codec.Writer) {
	if w.Byte(byte(e.Kind)); e.Kind == Message {
		EncodeAddress(w, e.From)
		w.Uint(e.Era)
		w.Uint(uint64(e.Version))
	}
}

// DecodeEnvelope undoes Envelope.Encode.
func DecodeEnvelope(r *codec.Reader) *Envelope {
	e := &Envelope{Kind: Kind(r.Byte())}
	switch e.Kind {
	case Message:
		e.From, e.Era, e.Version = DecodeAddress(r), r.Uint(), uint32(r.Uint())
	case Settlement, NewEra:
	default:
		r.Fail()
	}
	return e
}

// EncodeAddress appends an address to w.
func EncodeAddress(w *codec.Writer, a Address) {
	w.String(a.Group)
	w.Fixed(a.ID)
	w.String(a.Scope)
}

// DecodeAddress undoes EncodeAddress.
func DecodeAddress(r *codec.Reader) Address {
	a := Address{Group: r.String(), ID: r.Fixed(), Scope: r.String()}
	if len(a.Group) > MaxGroup || len(a.Scope) > MaxScope {
		r.Fail()
	}
	return a
}

// A Response is a [Reply] as it is stored and mailed. Package result turns it into one.
type Response struct {
	From   Address
	Status Status // Decided, OverLimit, Retired, Expired, Reused or Gone
	Answer []byte
}

// Encode appends the response to w.
func (p Response) Encode(w *codec.Writer) {
	EncodeAddress(w, p.From)
	w.Byte(byte(p.Status))
	w.Bytes(p.Answer)
}

// DecodeResponse undoes Response.Encode.
func DecodeResponse(r *codec.Reader) Response {
	return Response{DecodeAddress(r), Status(r.Byte()), r.Bytes()}
}

// Eras is what the catalog says of setbacks: restores, accepted losses and reverts. Each begins an era.
type Eras struct {
	Era uint64 `json:"era,omitempty"` // the latest, or 0 before the first
	// Setbacks has every group whose last setback began an era after Since. They are at most MaxSetbacks.
	Setbacks []Setback `json:"setbacks,omitempty"`
	Since    uint64    `json:"since,omitempty"`
}

// A Setback is a group's name, and the era that its last setback began.
type Setback struct {
	Group string `json:"group"`
	Era   uint64 `json:"era"`
}

// MaxSetbacks is how many groups are named in a new era. Beyond that, all are rechecked.
const MaxSetbacks = 64

// After returns the groups that have been set back since an era. The empty name stands for all.
func (e Eras) After(era uint64) (groups []string) {
	if era < e.Since {
		return []string{""}
	}
	for _, s := range e.Setbacks {
		if s.Era > era {
			groups = append(groups, s.Group)
		}
	}
	return groups
}
