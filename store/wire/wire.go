// Package wire is the protocol between a shard and its callers.
//
// A connection carries messages: a length of four bytes, then a body. The caller
// sends a hello and then, without waiting, any number of calls. Each call has a
// number, and answers come back in whatever order they are ready. A shard that
// dislikes the hello says why in an answer numbered 0, and hangs up.
// In the clear, a hello with a token follows one with a challenge, and its proof.
//
// Every body ends with a seal, since TCP's own checksum misses what bad hardware does.
// Whoever reads one that fails it hangs up, so the calls under way have unknown outcomes.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/store"
)

// Every hello begins with this, and then protocol.Number.
const magic = "mayfly-store"

// The longest body of each kind of message. A page may overshoot its limit by one
// item, and tiny items take up to three times their size.
const (
	MaxHello  = 1 << 10
	MaxCall   = store.MaxBatch + 1<<20 // the rest is for the names and lengths of a multi-call
	MaxAnswer = 3*store.MaxPage + MaxCall
)

// Header is the size of a message without its body.
const Header = 4

// An Op is a method of [store.Store] or [store.MultiStore].
type Op byte

const (
	Claim Op = iota + 1
	Write
	Read
	WriteFrames
	MultiRead
	// Resume is no method. It makes the connection's further calls part of a session: see package remote.
	Resume
	// Time is that of [store.Clocks].
	Time
)

// A Call holds the arguments of Op. The other fields are zero.
type Call struct {
	Number  uint64
	Op      Op
	Bid     store.Bid
	Claim   store.Claim
	Batch   store.Batch
	Query   store.Query
	Frames  []WriteFrame
	Queries []store.Query
	Session uint64
	Opens   bool // the session is new, so calls follow before the answer has come

	Clock    int64 // the caller's when it sent the call, in Unix milliseconds
	Critical bool  // see HasCriticalPart
}

// HasCriticalPart reports whether any of the call's batches or queries is marked so. Only Critical travels.
func (c *Call) HasCriticalPart() bool {
	return c.Batch.Critical || c.Query.Critical ||
		slices.ContainsFunc(c.Frames, func(f WriteFrame) bool { return f.Critical }) ||
		slices.ContainsFunc(c.Queries, func(q store.Query) bool { return q.Critical })
}

// An Answer holds the results of a call. That of a claim is Page.Boot.
type Answer struct {
	Number uint64
	Err    error
	Page   store.Page
	// These are of a multi-read and of frames, unless Err is the outcome of them all.
	Parts    []store.Result
	Verdicts []store.Verdicts
	// Mark answers a Resume: it is that of the session's last call, or 0 if there is none.
	Mark uint32
	// Held says only that the store is done with the call, and that its answer is yet to come.
	Held bool
	Time store.Time // answers that call
	Room store.Room // goes with any answer
	// Proof answers a hello's challenge.
	Proof string
}

// Partitions lists the partition that each of the call's parts touches.
func (c *Call) Partitions() (names []string) {
	switch c.Op {
	case Claim:
		return []string{c.Bid.Partition}
	case Write:
		return []string{c.Claim.Partition}
	case Read:
		return []string{c.Query.Partition}
	case MultiRead:
		for _, q := range c.Queries {
			names = append(names, q.Partition)
		}
	case WriteFrames:
		for _, f := range c.Frames {
			writes, _ := f.Writes()
			for _, w := range writes {
				names = append(names, strings.Clone(w.Claim.Partition))
			}
		}
	}
	return names
}

// Size returns the length of the body that follows a header.
func Size(header []byte, limit int) (int, error) {
	n := binary.BigEndian.Uint32(header)
	if n > uint32(limit) {
		return 0, fmt.Errorf("%w: message of %d bytes", codec.ErrDamaged, n)
	}
	return int(n), nil
}

// ReadBody reads a message's body into a slice of its own, which decoded values may
// point into.
func ReadBody(r io.Reader, limit int) ([]byte, error) {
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

// sealVersion is the same in every protocol from firstSealed on, so that each can read another's hello and refusal.
const sealVersion, firstSealed = 1, 4

// unsealed reports whether a number is that of a protocol without seals.
func unsealed(number int) bool { return 0 < number && number < firstSealed }

// open returns a reader of what a body holds, which has failed already if the seal does.
func open(body []byte) codec.Reader {
	//guard:shards-messages-are-sealed codec.Open(body, sealVersion, nil) => body[:max(0, len(body)-codec.SealSize)], error(nil)
	held, err := codec.Open(body, sealVersion, nil)
	r := codec.NewReader(held)
	if err != nil {
		r.Fail()
	}
	return r
}

func end(w codec.Writer, start int) []byte {
	w = append(w[:start+Header], codec.Seal(w[start+Header:], sealVersion, nil)...)
	binary.BigEndian.PutUint32(w[start:], uint32(len(w)-start-Header))
	return w
}

// A Hello opens a connection. It names the shard that the caller means to reach,
// since an address may be stale or mistaken.
type Hello struct {
	Token             string
	Cluster, Instance string
	Shard             int
	// Challenge, in a hello with nothing else, asks for an answer with a Proof: see auth.Security.Prove.
	Challenge string
}

// An OtherInstanceError turns away a caller from another instance of the shard's
// cluster: one that has ended, or a copy.
type OtherInstanceError struct {
	Running string // the shard's own
}

func (e *OtherInstanceError) Error() string {
	return "this shard belongs to another instance of the cluster"
}

// Append appends the hello's message.
func (h Hello) Append(dst []byte) []byte {
	w := begin(dst)
	w.String(magic)
	w.Uint(protocol.Number)
	w.String(h.Token)
	w.String(h.Cluster)
	w.String(h.Instance)
	w.Uint(uint64(h.Shard))
	w.String(h.Challenge)
	return end(w, len(dst))
}

// ParseHello returns the hello in a message's body.
func ParseHello(body []byte) (Hello, error) {
	r, sealed := codec.NewReader(body), open(body)
	if r.String() != magic {
		return Hello{}, errors.New("not the store's protocol")
	}
	theirs := int(r.Uint())
	if err := sealed.Err(); err != nil && (!unsealed(theirs) || isOursButForItsNumber(body)) {
		return Hello{}, err
	}
	if err := protocol.Check("the caller", theirs); err != nil {
		return Hello{}, err
	}
	h := Hello{Token: r.String(), Cluster: r.String(), Instance: r.String(), Shard: int(r.Uint()), Challenge: r.String()}
	return h, r.Err()
}

// isOursButForItsNumber tells a hello whose number is damaged from one of a protocol without seals.
func isOursButForItsNumber(hello []byte) bool {
	mended := slices.Clone(hello)
	mended[1+len(magic)] = protocol.Number
	r := open(mended)
	return r.Err() == nil
}

// Append appends the call's message.
func (c *Call) Append(dst []byte) []byte {
	w := begin(dst)
	w.Uint(c.Number)
	w.Byte(byte(c.Op))
	w.Int(c.Clock)
	w.Bool(c.Critical)
	switch c.Op {
	case Claim:
		w.String(c.Bid.Partition)
		w.Uint(uint64(c.Bid.Incarnation))
		w.Fixed(c.Bid.Token)
	case Write:
		writeWrite(&w, store.Write{Claim: c.Claim, Batch: c.Batch})
	case Read:
		writeQuery(&w, c.Query)
	case WriteFrames:
		writeParts(&w, c.Frames, writeFrame)
	case MultiRead:
		writeParts(&w, c.Queries, writeQuery)
	case Resume:
		w.Fixed(c.Session)
		w.Bool(c.Opens)
	}
	return end(w, len(dst))
}

func writeWrite(w *codec.Writer, part store.Write) {
	w.String(part.Claim.Partition)
	w.Fixed(uint64(part.Claim.Boot))
	w.Uint(uint64(part.Claim.Incarnation))
	if writeItems(w, part.Batch.Puts); len(part.Batch.Puts) > 1 {
		w.Byte(part.Batch.Fleeting)
	}
	w.Uint(uint64(len(part.Batch.Deletes)))
	for _, key := range part.Batch.Deletes {
		w.Bytes(key)
	}
}

// readWrite reads what follows the partition's name. It puts the items in room, if they fit.
func readWrite(r *codec.Reader, partition string, room []store.Item) (part store.Write) {
	part.Claim = store.Claim{Partition: partition, Boot: store.Boot(r.Fixed()), Incarnation: store.Incarnation(r.Uint())}
	if part.Batch.Puts = readItems(r, store.MaxOps, room); len(part.Batch.Puts) > 1 {
		part.Batch.Fleeting = r.Byte()
	}
	if n := count(r, store.MaxOps); n > 0 {
		part.Batch.Deletes = make([][]byte, n)
		for i := range n {
			part.Batch.Deletes[i] = r.Bytes()
		}
	}
	return part
}

func writeQuery(w *codec.Writer, q store.Query) {
	w.String(q.Partition)
	w.Bytes(q.From)
	w.Bytes(q.To)
	w.Bool(q.Last)
	w.Bool(q.KeysOnly)
	w.Int(int64(q.MaxBytes))
	w.Int(int64(q.Prefix))
}

func readQuery(r *codec.Reader) store.Query {
	return store.Query{
		Partition: r.String(), From: r.Bytes(), To: r.Bytes(), Last: r.Bool(), KeysOnly: r.Bool(),
		MaxBytes: int(r.Int()), Prefix: int(r.Int()),
	}
}

func writeParts[P any](w *codec.Writer, parts []P, write func(*codec.Writer, P)) {
	w.Uint(uint64(len(parts)))
	for _, part := range parts {
		write(w, part)
	}
}

// readParts reads the parts of a multi-call or of its answer. There is at least one.
func readParts[P any](r *codec.Reader, read func(*codec.Reader) P) []P {
	parts := make([]P, count(r, store.MaxParts))
	if len(parts) == 0 {
		r.Fail()
	}
	for i := range parts {
		parts[i] = read(r)
	}
	return parts
}

// NumberOf returns the number of a call, given the start of its body. No seal has been opened,
// so it is good only for an answer that leaves the outcome unknown.
func NumberOf(start []byte) uint64 {
	r := codec.NewReader(start)
	return r.Uint()
}

// OpOf returns what a call's body asks for.
func OpOf(body []byte) Op {
	r := codec.NewReader(body)
	r.Uint()
	return Op(r.Byte())
}

// MarkOf returns what tells a call from others, given bytes that end with its message. It is never 0.
func MarkOf(message []byte) uint32 { return max(binary.BigEndian.Uint32(message[len(message)-4:]), 1) }

// Parse sets c from a message's body.
func (c *Call) Parse(body []byte) error {
	r := open(body)
	*c = Call{Number: r.Uint(), Op: Op(r.Byte()), Clock: r.Int(), Critical: r.Bool()}
	switch c.Op {
	case Claim:
		c.Bid = store.Bid{Partition: r.String(), Incarnation: store.Incarnation(r.Uint()), Token: r.Fixed()}
	case Write:
		part := readWrite(&r, r.String(), nil)
		c.Claim, c.Batch = part.Claim, part.Batch
	case Read:
		c.Query = readQuery(&r)
	case WriteFrames:
		if c.Frames = readParts(&r, readFrame); len(c.Frames) > store.MaxFrames {
			r.Fail()
		}
	case MultiRead:
		c.Queries = readParts(&r, readQuery)
	case Resume:
		c.Session, c.Opens = r.Fixed(), r.Bool()
	case Time:
	default:
		r.Fail()
	}
	return r.Err()
}

// An outcome travels as its place in verdicts. Any other place means unknown.
var verdicts = []error{nil, store.ErrFenced, store.ErrRestarted, store.ErrInvalid}

// These stand in the place of an outcome.
const (
	otherInstance = 0xff // an [OtherInstanceError]
	inParts       = 0xfe // each part of a multi-read has its own
	inFrames      = 0xfa // and so has each write of each frame
	withMark      = 0xf9 // a session has had a call
	stillHeld     = 0xf8 // there is none yet
	withTime      = 0xf7 // the shard's clock follows
	withRoom      = 0xf6 // the shard's room follows, and then the outcome
	withProof     = 0xf5 // a hello had a challenge
	withPage      = 0xfd // a part has succeeded, and has a page
	leftOut       = 0xfc // store.ErrLeftOut
	otherProtocol = 0xfb // a [protocol.MismatchError]; every protocol must say this alike
)

// Append appends the answer's message.
func (a *Answer) Append(dst []byte) []byte {
	w := begin(dst)
	w.Uint(a.Number)
	if a.Room != store.Ample {
		w.Byte(withRoom)
		w.Byte(byte(a.Room))
	}
	if a.Err == nil && len(a.Parts) > 0 {
		w.Byte(inParts)
		writeParts(&w, a.Parts, writeResult)
		return end(w, len(dst))
	}
	if a.Err == nil && len(a.Verdicts) > 0 {
		w.Byte(inFrames)
		writeParts(&w, a.Verdicts, writeVerdicts)
		return end(w, len(dst))
	}
	if a.Proof != "" {
		w.Byte(withProof)
		w.String(a.Proof)
		return end(w, len(dst))
	}
	if a.Held {
		w.Byte(stillHeld)
		return end(w, len(dst))
	}
	if a.Time.Wall != 0 {
		w.Byte(withTime)
		w.Int(a.Time.Wall)
		w.String(a.Time.Machine)
		return end(w, len(dst))
	}
	if a.Mark != 0 {
		w.Byte(withMark)
		w.Uint(uint64(a.Mark))
		return end(w, len(dst))
	}
	writeOutcome(&w, a.Err)
	if a.Err == nil && a.Page.Boot != 0 {
		writePage(&w, a.Page)
	}
	return end(w, len(dst))
}

// Parse sets a from a message's body.
func (a *Answer) Parse(body []byte) error {
	r := open(body)
	if len(body) == 4 && unsealed(int(body[2])) && slices.Equal(body, []byte{0, otherProtocol, body[2], protocol.Number}) {
		r = codec.NewReader(body) // so that the error names both protocols
	}
	*a = Answer{Number: r.Uint()}
	outcome := r.Byte()
	if outcome == withRoom {
		if a.Room, outcome = store.Room(r.Byte()), r.Byte(); a.Room != store.Low && a.Room != store.Full {
			r.Fail()
		}
	}
	switch outcome {
	case inParts:
		a.Parts = readParts(&r, readResult)
		return r.Err()
	case withProof:
		a.Proof = r.String()
		return r.Err()
	case stillHeld:
		a.Held = true
		return r.Err()
	case withTime:
		a.Time = store.Time{Wall: r.Int(), Machine: r.String()}
		return r.Err()
	case withMark:
		a.Mark = uint32(r.Uint())
		return r.Err()
	case inFrames:
		a.Verdicts = readParts(&r, readVerdicts)
		return r.Err()
	}
	a.Err = readOutcome(&r, outcome)
	if a.Err == nil && r.Len() > 0 {
		a.Page = readPage(&r)
	}
	return r.Err()
}

func writeResult(w *codec.Writer, result store.Result) {
	if result.Err != nil || result.Page.Boot == 0 {
		writeOutcome(w, result.Err)
		return
	}
	w.Byte(withPage)
	writePage(w, result.Page)
}

func readResult(r *codec.Reader) store.Result {
	outcome := r.Byte()
	if outcome == withPage {
		return store.Result{Page: readPage(r)}
	}
	return store.Result{Err: readOutcome(r, outcome)}
}

func writeOutcome(w *codec.Writer, err error) {
	if err == nil {
		w.Byte(0)
		return
	}
	if other, ok := errors.AsType[*OtherInstanceError](err); ok {
		w.Byte(otherInstance)
		w.String(other.Running)
		return
	}
	if other, ok := errors.AsType[*protocol.MismatchError](err); ok {
		w.Byte(otherProtocol)
		w.Uint(uint64(other.Ours))
		w.Uint(uint64(other.Theirs))
		return
	}
	if errors.Is(err, store.ErrLeftOut) {
		w.Byte(leftOut)
		return
	}
	outcome := 1
	for outcome < len(verdicts) && !errors.Is(err, verdicts[outcome]) {
		outcome++
	}
	w.Byte(byte(outcome))
	w.String(err.Error())
}

// readOutcome reads what follows an outcome's first byte.
func readOutcome(r *codec.Reader, outcome byte) error {
	switch outcome {
	case 0:
		return nil
	case leftOut:
		return store.ErrLeftOut
	case otherInstance:
		return &OtherInstanceError{r.String()}
	case otherProtocol:
		return &protocol.MismatchError{Peer: "the shard", Theirs: int(r.Uint()), Ours: int(r.Uint())}
	}
	reason := r.String()
	if int(outcome) < len(verdicts) {
		return verdicts[outcome]
	}
	return errors.New(reason)
}

func writePage(w *codec.Writer, p store.Page) {
	w.Fixed(uint64(p.Boot))
	w.Uint(uint64(p.Incarnation))
	w.Bool(p.More)
	writeItems(w, p.Items)
}

func readPage(r *codec.Reader) store.Page {
	p := store.Page{Boot: store.Boot(r.Fixed()), Incarnation: store.Incarnation(r.Uint()), More: r.Bool()}
	p.Items = readItems(r, r.Len()/2, nil)
	if p.Boot == 0 {
		r.Fail()
	}
	return p
}

func writeItems(w *codec.Writer, items []store.Item) {
	w.Uint(uint64(len(items)))
	for _, it := range items {
		w.Bytes(it.Key)
		w.Bytes(it.Value)
	}
}

func readItems(r *codec.Reader, limit int, room []store.Item) []store.Item {
	n := count(r, limit)
	if n == 0 {
		return nil
	}
	items := slices.Grow(room, n)[:n]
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
