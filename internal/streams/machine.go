// Package streams is the state machine of append-only byte streams. Every worker carries it, and package
// streamapi serves it as the Durable Streams protocol.
//
// A hash of its path puts a stream in one of a few groups. All of a group's streams share a scope, so that
// one command can carry appends to many. A stream is a [Head] under its path, and its bytes under its [ID].
// So an idle stream costs only those rows, and a deleted one leaves at most a digest. See journal/decisions/streams.md.
package streams

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The first byte of a key.
const (
	pauseKey    = "b" // alone
	claimKey    = "c" // then a token
	lifeKey     = "d" // then an ID, and one of the kinds below
	greetingKey = "g" // alone
	headKey     = "h" // then a path
	heirKey     = "i" // then a group's number, the ID of a stream there, and that of a fork here
	creationKey = "n" // then the digest of a path and a creation's key
	oldPathKey  = "o" // then the digest of a path
	doubtKey    = "q" // then a path
	remainsKey  = "r" // then a time, an ID and a position
	stallKey    = "s" // alone
	trailKey    = "t" // then a sender's slot
	uploadKey   = "u" // then a token, and a part's number
	watchKey    = "w" // alone
	deletionKey = "x" // then the digest of a path and a deletion's key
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

// Version is that at which the machine takes new commands.
const Version = 4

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

// Versions keeps the earlier ones for replaying their logs.
func (Machine) Versions() (oldest, newest int) { return 1, Version }

// LeastVersion has every group raised before its next command.
func (Machine) LeastVersion() int { return Version }

// Apply carries out a command's ops, and answers with a result for each. It answers with nothing if it cannot read them.
func (Machine) Apply(tx state.Tx, command []byte) (answer []byte) {
	ops, err := DecodeOps(command)
	if err != nil {
		return nil
	}
	answer = make([]byte, 0, 40*len(ops))
	//guard:resumed-gateways-commands-are-refused !ops[len(ops)-1].Trail.follow(tx) => false
	twinned := len(ops) > 0 && !ops[len(ops)-1].Trail.follow(tx)
	for i := range ops {
		c := change{tx: tx, Op: &ops[i], fresh: ID(tx.Index()*MaxOps + uint64(i))}
		if c.result.Verdict = Twinned; !twinned {
			c.result.Verdict = c.apply()
		}
		answer = encode(answer, &c.result, (*Result).fields)
	}
	return answer
}

// A change is one op at work.
type change struct {
	tx state.Tx
	*Op
	fresh   ID   // for a stream that it makes
	head    Head // of the stream at Path; it has no ID if there is none
	result  Result
	wasOpen bool // the op repeats an append that left the stream open, and gets that one's answer
}

// old reports whether the op is from a log of version 1.
func (c *change) old() bool { return c.tx.Version() == 1 }

func (c *change) apply() Verdict {
	switch c.Verb {
	case Trace:
		return Done
	case Create, Append, Stage, Claim, Pin:
	default:
		// A group that is full takes only commands that delete a range. These are steps towards making room, or take none.
		c.tx.DeleteRange(headKey, headKey)
	}
	switch c.Verb {
	case Free, Keep:
		return c.judge()
	case Remind:
		if hasChores(c.tx) {
			c.remind(c.tx.Now())
		}
		return Done
	case Expire:
		if c.Path == "" { // see heldUp
			c.tx.Delete(stallKey)
			return Done
		}
	case Beat:
		c.beat()
		return Done
	case Greet:
		if c.tx.Version() > 3 {
			c.greet()
			return Done
		}
	case Pause:
		return c.pause()
	case Resume:
		return c.resume()
	case Stage:
		return c.stage()
	case Discard:
		c.discard()
		return Done
	case Settle:
		c.finish(claimKey, numbered(claimKey, c.Origin.Token))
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
	c.result.ID, c.result.Life, c.result.Closed = c.head.ID, c.head.Life, c.head.Closed && !c.wasOpen
	c.result.Kin = c.head.Place(c.result.Tail).Kin
	return verdict
}

func (c *change) applyToStream() Verdict {
	switch c.Verb {
	case Create, Claim:
		return c.createOnce()
	case Delete:
		return c.deleteOnce()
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
	case Trim:
		return c.trim()
	case Renew:
		if c.otherLife() {
			return Missing
		}
		c.renew()
		c.save()
	case Expire:
		return c.expire()
	case Pin:
		return c.pin()
	default:
		return Malformed
	}
	return Done
}

// otherLife reports whether the op is meant for another life of the stream.
func (c *change) otherLife() bool { return c.ID != 0 && c.ID != c.head.ID }

// moved reports whether the op expects the stream to end elsewhere.
func (c *change) moved() bool {
	return c.HasAt && (c.At != c.head.Tail || c.otherLife() || !c.head.takes(c.tx, c.Path, Place{c.At, c.Life, c.Kin}))
}

// rows yields the rows whose keys have a prefix, without it, from a key on. Among them are
// deleted ones, with no value: see [state.BulkTx]. It reads nothing beyond the prefix.
func rows(tx state.Tx, prefix, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		//guard:scan-of-streams-ends-at-a-deleted-row .Rows( => .Scan(
		for key, value := range tx.(state.BulkTx).Rows(from) {
			if rest, ok := strings.CutPrefix(key, prefix); !ok || !yield(rest, value) {
				return
			}
		}
	}
}

// under yields the living rows whose keys have a prefix, without it.
func under(tx state.Tx, prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for rest, value := range rows(tx, prefix, prefix) {
			if value != nil && !yield(rest, value) {
				return
			}
		}
	}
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
