// Package storewire is the protocol between a shard and its callers.
//
// A connection carries frames: a length of four bytes, then a body. The caller
// sends a hello and then, without waiting, any number of calls. Each call has a
// number, and answers come back in whatever order they are ready. A shard that
// dislikes the hello says why in an answer numbered 0, and hangs up.
package storewire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/store"
)

// Version is the protocol's version. Every hello begins with the magic and this.
const Version = 2

const magic = "mayfly-store"

// The longest body of each kind of frame. A page may overshoot its limit by one
// item, and tiny items take up to three times their size.
const (
	MaxHello  = 1 << 10
	MaxCall   = store.MaxBatch + 4<<10
	MaxAnswer = 3*store.MaxPage + MaxCall
)

// Header is the size of a frame without its body.
const Header = 4

// An Op is a method of [store.Store].
type Op byte

const (
	Claim Op = iota + 1
	Write
	Read
)

// A Call holds the arguments of Op. The other fields are zero.
type Call struct {
	Number uint64
	Op     Op
	Bid    store.Bid
	Claim  store.Claim
	Batch  store.Batch
	Query  store.Query
}

// An Answer holds the results of a call. That of a claim is Page.Boot.
type Answer struct {
	Number uint64
	Err    error
	Page   store.Page
}

// Partition returns the partition that the call touches.
func (c *Call) Partition() string {
	switch c.Op {
	case Claim:
		return c.Bid.Partition
	case Write:
		return c.Claim.Partition
	}
	return c.Query.Partition
}

// Size returns the length of the body that follows a header.
func Size(header []byte, limit int) (int, error) {
	n := binary.BigEndian.Uint32(header)
	if n > uint32(limit) {
		return 0, fmt.Errorf("%w: frame of %d bytes", codec.ErrDamaged, n)
	}
	return int(n), nil
}

// Frame reads a frame's body into a slice of its own, which decoded values may
// point into.
func Frame(r io.Reader, limit int) ([]byte, error) {
	header := make([]byte, Header)
	if _, err := io.ReadFull(r, header); err != nil {
		return nil, err
	}
	n, err := Size(header, limit)
	if err != nil {
		return nil, err
	}
	body := make([]byte, n)
	_, err = io.ReadFull(r, body)
	return body, err
}

func begin(dst []byte) codec.Writer { return append(dst, make([]byte, Header)...) }

func end(w codec.Writer, start int) []byte {
	binary.BigEndian.PutUint32(w[start:], uint32(len(w)-start-Header))
	return w
}

// A Hello opens a connection. It names the shard that the caller means to reach,
// since an address may be stale or mistaken.
type Hello struct {
	Token             string
	Cluster, Instance string
	Shard             int
}

// An OtherInstanceError turns away a caller from another instance of the shard's
// cluster: one that has ended, or a copy.
type OtherInstanceError struct {
	Running string // the shard's own
}

func (e *OtherInstanceError) Error() string {
	return "this shard belongs to another instance of the cluster"
}

// Append appends the hello's frame.
func (h Hello) Append(dst []byte) []byte {
	w := begin(dst)
	w.String(magic)
	w.Uint(Version)
	w.String(h.Token)
	w.String(h.Cluster)
	w.String(h.Instance)
	w.Uint(uint64(h.Shard))
	return end(w, len(dst))
}

// ParseHello returns the hello in a frame's body.
func ParseHello(body []byte) (Hello, error) {
	r := codec.NewReader(body)
	if r.String() != magic {
		return Hello{}, errors.New("not the store's protocol")
	}
	if v := r.Uint(); v != Version {
		return Hello{}, fmt.Errorf("%w %d: this shard speaks version %d", codec.ErrVersion, v, Version)
	}
	h := Hello{Token: r.String(), Cluster: r.String(), Instance: r.String(), Shard: int(r.Uint())}
	return h, r.Err()
}

// Append appends the call's frame.
func (c *Call) Append(dst []byte) []byte {
	w := begin(dst)
	w.Uint(c.Number)
	w.Byte(byte(c.Op))
	w.String(c.Partition())
	switch c.Op {
	case Claim:
		w.Uint(uint64(c.Bid.Incarnation))
		w.Fixed(c.Bid.Token)
	case Write:
		w.Fixed(uint64(c.Claim.Boot))
		w.Uint(uint64(c.Claim.Incarnation))
		writeItems(&w, c.Batch.Puts)
		w.Uint(uint64(len(c.Batch.Deletes)))
		for _, key := range c.Batch.Deletes {
			w.Bytes(key)
		}
	case Read:
		w.Bytes(c.Query.From)
		w.Bytes(c.Query.To)
		w.Bool(c.Query.Last)
		w.Bool(c.Query.KeysOnly)
		w.Int(int64(c.Query.MaxBytes))
	}
	return end(w, len(dst))
}

// NumberOf returns the number of a call, given the start of its body.
func NumberOf(start []byte) uint64 {
	r := codec.NewReader(start)
	return r.Uint()
}

// Parse sets c from a frame's body.
func (c *Call) Parse(body []byte) error {
	r := codec.NewReader(body)
	*c = Call{Number: r.Uint(), Op: Op(r.Byte())}
	switch partition := r.String(); c.Op {
	case Claim:
		c.Bid = store.Bid{Partition: partition, Incarnation: store.Incarnation(r.Uint()), Token: r.Fixed()}
	case Write:
		c.Claim = store.Claim{Partition: partition, Boot: store.Boot(r.Fixed()), Incarnation: store.Incarnation(r.Uint())}
		c.Batch.Puts = readItems(&r, store.MaxOps)
		if n := count(&r, store.MaxOps); n > 0 {
			c.Batch.Deletes = make([][]byte, n)
			for i := range n {
				c.Batch.Deletes[i] = r.Bytes()
			}
		}
	case Read:
		c.Query = store.Query{Partition: partition, From: r.Bytes(), To: r.Bytes(), Last: r.Bool(), KeysOnly: r.Bool(), MaxBytes: int(r.Int())}
	default:
		r.Fail()
	}
	return r.Err()
}

// An outcome travels as its place in verdicts. Any other place means unknown.
var verdicts = []error{nil, store.ErrFenced, store.ErrRestarted, store.ErrInvalid}

// otherInstance is the outcome that stands for an [OtherInstanceError].
const otherInstance = 0xff

// Append appends the answer's frame.
func (a *Answer) Append(dst []byte) []byte {
	w := begin(dst)
	w.Uint(a.Number)
	outcome := 0
	for outcome < len(verdicts) && !errors.Is(a.Err, verdicts[outcome]) {
		outcome++
	}
	if other, ok := errors.AsType[*OtherInstanceError](a.Err); ok {
		w.Byte(otherInstance)
		w.String(other.Running)
		return end(w, len(dst))
	}
	w.Byte(byte(outcome))
	if a.Err != nil {
		w.String(a.Err.Error())
	} else if a.Page.Boot != 0 {
		w.Fixed(uint64(a.Page.Boot))
		w.Uint(uint64(a.Page.Incarnation))
		w.Bool(a.Page.More)
		writeItems(&w, a.Page.Items)
	}
	return end(w, len(dst))
}

// Parse sets a from a frame's body.
func (a *Answer) Parse(body []byte) error {
	r := codec.NewReader(body)
	*a = Answer{Number: r.Uint()}
	switch outcome := int(r.Byte()); {
	case outcome == otherInstance:
		a.Err = &OtherInstanceError{r.String()}
	case outcome >= len(verdicts):
		a.Err = errors.New(r.String())
	case outcome > 0:
		a.Err = verdicts[outcome]
	case r.Len() > 0:
		a.Page = store.Page{Boot: store.Boot(r.Fixed()), Incarnation: store.Incarnation(r.Uint()), More: r.Bool()}
		a.Page.Items = readItems(&r, r.Len()/2)
		if a.Page.Boot == 0 {
			r.Fail()
		}
	}
	return r.Err()
}

func writeItems(w *codec.Writer, items []store.Item) {
	w.Uint(uint64(len(items)))
	for _, it := range items {
		w.Bytes(it.Key)
		w.Bytes(it.Value)
	}
}

func readItems(r *codec.Reader, limit int) []store.Item {
	n := count(r, limit)
	if n == 0 {
		return nil
	}
	items := make([]store.Item, n)
	for i := range items {
		items[i] = store.Item{Key: r.Bytes(), Value: r.Bytes()}
	}
	return items
}

func count(r *codec.Reader, limit int) int {
	n := r.Count()
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}
