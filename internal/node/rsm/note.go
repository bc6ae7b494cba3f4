package rsm

import (
	"cmp"
	"encoding/hex"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A note is a decision as the history stores it.
type note struct {
	scope   []byte
	id      storedID
	body    []byte
	digest  []byte // in place of the body, if the note is abridged
	kept    bool   // see Tx.Keep
	outcome state.Outcome

	expires, due int64 // of the command
	envelope     *state.Envelope
}

// A note's first byte is its status and these flags.
const (
	keptFlag = 0x80 >> iota
	uuidFlag
	quoteFlag
	expiresFlag
	timerFlag

	statusMask = timerFlag - 1
	// corresponds stands in the place of the status, which then follows with the number of messages sent, and any envelope.
	corresponds = statusMask
	// No timer expires, so the two together mark a command that expires, and of whose body only the digest is left.
	abridgedFlags = expiresFlag | timerFlag
)

func encodeNote(c state.Command, o state.Outcome, kept bool) []byte {
	return appendNote(nil, c, o, kept)
}

func appendNote(w codec.Writer, c state.Command, o state.Outcome, kept bool) []byte {
	head := byte(o.Status)
	uuid, isUUID := parseUUID(c.ID)
	if kept {
		head |= keptFlag
	}
	if isUUID {
		head |= uuidFlag
	}
	if o.Quote != 0 {
		head |= quoteFlag
	}
	if c.Due != 0 {
		head |= timerFlag
	} else if c.Expires != 0 {
		head |= expiresFlag
	}
	if c.Envelope == nil && o.Sent == 0 {
		w.Byte(head)
	} else {
		w = append(w, head|corresponds, byte(o.Status), o.Sent)
		if w.Bool(c.Envelope != nil); c.Envelope != nil {
			c.Envelope.Encode(&w)
		}
	}
	w.String(c.Scope)
	w.Int(o.At)
	if isUUID {
		w.Bytes(uuid[:])
	} else {
		w.String(c.ID)
	}
	w.Bytes(c.Body)
	if o.Quote != 0 {
		w.Uint(o.Index - o.Quote)
	}
	if at := cmp.Or(c.Due, c.Expires); at != 0 {
		w.Int(at - o.At)
	}
	return append(w, o.Answer...)
}

// decodeNote undoes encodeNote. The note shares data's bytes.
func decodeNote(index uint64, data []byte) note {
	r := codec.NewReader(data)
	head := r.Byte()
	n := note{kept: head&keptFlag != 0, outcome: state.Outcome{Status: state.Status(head & statusMask), Index: index}}
	if head&statusMask == corresponds {
		if n.outcome.Status, n.outcome.Sent = state.Status(r.Byte()), r.Byte(); r.Bool() {
			n.envelope = state.DecodeEnvelope(&r)
		}
	}
	n.scope, n.outcome.At = r.Bytes(), r.Int()
	n.id, n.body = storedID{r.Bytes(), head&uuidFlag != 0}, r.Bytes()
	if head&quoteFlag != 0 {
		n.outcome.Quote = index - r.Uint()
	}
	if head&abridgedFlags == abridgedFlags {
		n.body, n.digest = nil, n.body
	}
	if head&abridgedFlags == timerFlag {
		n.due = n.outcome.At + r.Int()
	} else if head&expiresFlag != 0 {
		n.expires = n.outcome.At + r.Int()
	}
	n.outcome.Answer = rest(data, &r)
	return n
}

// abridge leaves a long body out of a note, if only a repeat of its command can ask for it.
func abridge(index uint64, data []byte) []byte {
	n := decodeNote(index, data)
	if n.expires == 0 || n.kept || len(n.body) <= digestSize {
		return data
	}
	c := n.decision().Command
	c.Body = n.bodyDigest()
	data = encodeNote(c, n.outcome, false)
	data[0] |= abridgedFlags
	return data
}

func (n note) bodyDigest() []byte {
	if n.digest != nil {
		return n.digest
	}
	return appendDigest(nil, n.body)
}

func (n note) hasReceipt() bool { return state.Command{Due: n.due, Envelope: n.envelope}.HasReceipt() }

func (n note) decision() state.Decision { return n.decisionOf(string(n.scope), n.id.String()) }

func (n *note) decisionOf(scope, id string) state.Decision {
	o := &n.outcome
	c := state.Command{Scope: scope, ID: id, Body: n.body, Expires: n.expires, Due: n.due, Envelope: n.envelope}
	return state.Decision{Index: o.Index, At: o.At, Command: c, Status: o.Status, Answer: o.Answer, Quote: o.Quote}
}

// appendDecision encodes the note's decision, and allocates nothing.
func (n note) appendDecision(w *codec.Writer) {
	var room [uuidRoom]byte
	n.decisionOf(memory.View(n.scope), memory.View(n.id.text(room[:0]))).Encode(w)
}

// A storedID is a request ID. Most are UUIDs, which take 16 bytes in place of 36.
type storedID struct {
	bytes []byte
	uuid  bool
}

// uuidGroups is how many bytes lie between a UUID's hyphens.
var uuidGroups = [...]int{4, 2, 2, 2, 6}

// uuidRoom is the length of a UUID's text, and one more hyphen.
const uuidRoom = 37

func (id storedID) String() string {
	var room [uuidRoom]byte
	return string(id.text(room[:0]))
}

// text returns the ID, in room if it has to be spelled out.
func (id storedID) text(room []byte) []byte {
	if !id.uuid || len(id.bytes) != 16 {
		return id.bytes
	}
	left := id.bytes
	for _, size := range uuidGroups {
		room = append(hex.AppendEncode(room, left[:size]), '-')
		left = left[size:]
	}
	return room[:uuidRoom-1]
}

// parseUUID accepts only what String gives back exactly: hyphens, and lower case.
func parseUUID(id string) (uuid [16]byte, ok bool) {
	if len(id) != 36 || id[8] != '-' || id[13] != '-' || id[18] != '-' || id[23] != '-' {
		return uuid, false
	}
	var seen byte // the bits of all the digits' values
	n := 0
	for _, size := range uuidGroups {
		for i := range size {
			high, low := digitValues[id[2*i]], digitValues[id[2*i+1]]
			uuid[n], seen = high<<4|low, seen|high|low
			n++
		}
		id = id[min(2*size+1, len(id)):]
	}
	return uuid, seen < 16
}

// digitValues holds the value of each lower-case hexadecimal digit, and otherwise 255.
var digitValues = func() (values [256]byte) {
	for c := range values {
		values[c] = 255
	}
	for value, digit := range "0123456789abcdef" {
		values[digit] = byte(value)
	}
	return values
}()
