// Package streams is the state machine of append-only byte streams. Every worker carries it, and package
// streamapi serves it as the Durable Streams protocol. It uses nothing but the Tx that any machine gets.
//
// A hash of its path puts a stream in one of a few groups. All of a group's streams share a scope, so that
// one command can carry appends to many. A stream is a [Head] under its path, and its bytes under its [ID].
// So an idle stream costs only those rows, and a deleted one leaves none. See journal/streams.md.
package streams

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The first byte of a key.
const (
	claimKey  = "c" // then a token
	lifeKey   = "d" // then an ID, and one of the kinds below
	headKey   = "h" // then a path
	heirKey   = "i" // then a group's number, the ID of a stream there, and that of a fork here
	doubtKey  = "q" // then a path
	uploadKey = "u" // then a token, and a part's number
)

// The kinds of row that one life of a stream has.
const (
	pinRow      = 'f' // then a token
	keyRow      = 'k' // then an append's key
	chunkRow    = 'm' // then the position at which the chunk ends
	originRow   = 'o'
	producerRow = 'p' // then a producer's ID
)

func numbered(prefix string, n uint64) string {
	var b [32]byte
	return string(binary.BigEndian.AppendUint64(append(b[:0], prefix...), n))
}

func (id ID) key() string { return numbered(lifeKey, uint64(id)) }

func (id ID) row(kind byte) string { return id.key() + string(kind) }

// Machine is the state machine.
type Machine struct{ state.Bulk }

// Include returns the program with this machine added.
func Include(p state.Program) state.Program {
	release, _ := state.Describe(Machine{}) // which has a valid name
	return append(slices.Clip(p), release)
}

// Retention keeps the groups' history short. Only gateways read it, at its end.
func (Machine) Retention() time.Duration { return 2 * time.Minute }

// Name returns [Name].
func (Machine) Name() string { return Name }

// Apply carries out a command's ops, and answers with a result for each. It answers with nothing if it cannot read them.
func (Machine) Apply(tx state.Tx, command []byte) (answer []byte) {
	ops, err := DecodeOps(command)
	if err != nil {
		return nil
	}
	answer = make([]byte, 0, 40*len(ops))
	for i := range ops {
		c := change{tx: tx, Op: &ops[i], fresh: ID(tx.Index()*MaxOps + uint64(i))}
		c.result.Verdict = c.apply()
		answer = encode(answer, &c.result, (*Result).fields)
	}
	return answer
}

// A change is one op at work.
type change struct {
	tx state.Tx
	*Op
	fresh  ID   // for a stream that it makes
	head   Head // of the stream at Path; it has no ID if there is none
	result Result
}

func (c *change) apply() Verdict {
	switch c.Verb {
	case Stage:
		return c.stage()
	case Discard:
		c.discard()
		return Done
	case Settle:
		c.tx.Delete(numbered(claimKey, c.Origin.Token))
		return Done
	}
	if c.head = headOf(c.tx, c.Path); !c.head.Deleted && c.head.expired(c.tx) {
		c.end()
	}
	c.result.From = c.head.Tail
	verdict := c.applyToStream()
	if verdict != Repeated || c.result.Tail == (Offset{}) {
		c.result.Tail = c.head.Tail
	}
	c.result.ID, c.result.Closed = c.head.ID, c.head.Closed
	return verdict
}

func (c *change) applyToStream() Verdict {
	switch c.Verb {
	case Create, Claim:
		return c.create()
	case Unpin:
		return c.unpin()
	case Doubt:
		c.doubt()
		return Done
	case Vouch:
		c.vouch()
		return Done
	}
	switch {
	case c.head.ID == 0:
		return Missing
	case c.head.Deleted:
		return Gone
	}
	switch c.Verb {
	case Append:
		return c.append()
	case Delete:
		c.end()
	case Trim:
		return c.trim()
	case Renew:
		c.renew()
		c.save()
	case Expire: // it has been renewed since the timer was set
		c.setTimer()
	case Pin:
		return c.pin()
	default:
		return Malformed
	}
	return Done
}

// stored reads a row that the machine has written.
func stored[T any](value []byte, fields func(*T, *coder)) T {
	v, err := decode(value, fields)
	if err != nil {
		panic("streams: a row cannot be read")
	}
	return v
}

// get returns the record under a key, or the zero one.
func get[T any](tx state.Tx, key string, fields func(*T, *coder)) (v T, found bool) {
	if value, ok := tx.Get(key); ok {
		return stored(value, fields), true
	}
	return v, false
}

func put[T any](tx state.Tx, key string, v *T, fields func(*T, *coder)) {
	tx.Put(key, encode(make([]byte, 0, 96), v, fields))
}

func headOf(tx state.Tx, path string) Head {
	h, _ := get(tx, headKey+path, (*Head).fields)
	return h
}

func (c *change) save() { put(c.tx, headKey+c.Path, &c.head, (*Head).fields) }
