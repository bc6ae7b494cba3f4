package rsm

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/result"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// correspondence is what a call has to do with messages: see letter.go.
type correspondence struct {
	outbox   lsm.Outbox
	envelope *state.Envelope // its command's
	client   bool            // that is a client's
	expires  int64           // with its ID

	waiting     bool
	posted      []Letter
	notedAnswer []byte
}

// settling reports whether the call is a command that a leader has made, and no timer's.
func (t *tx) settling() bool { return t.envelope != nil && t.envelope.Kind != state.Message }

func (t *tx) notePanic(cause string, stack []byte) {
	t.panicked = &state.Panic{Scope: t.scope, ID: t.id, Index: t.index, Cause: cause, Stack: stack}
	if t.settling() && t.id == "" { // which would be taken for a query's
		t.panicked.ID = "recheck"
	}
}

func (t *tx) Era() uint64 { return t.outbox.Era }

func (t *tx) Sender() (state.Address, bool) {
	if t.envelope == nil || t.settling() {
		return state.Address{}, false
	}
	return t.envelope.From, true
}

func (t *tx) Wait() {
	if !t.client {
		panic("state: only a client's command may wait")
	}
	t.waiting = true
}

func (t *tx) Note(answer []byte) {
	if t.mustWrite(); !t.settling() {
		panic("state: only Replied and Recheck may call Note")
	}
	t.notedAnswer = bytes.Clone(answer)
}

func (t *tx) Send(name string, to state.Address, command []byte, within time.Duration) {
	t.mustWrite()
	fits := func(s string, most int) bool { return s != "" && len(s) <= most }
	switch {
	case !fits(name, state.MaxID), !fits(to.Group, state.MaxGroup), !fits(to.Scope, state.MaxScope),
		len(command) > state.MaxBody, within < 0, within > state.MaxLifetime:
		t.breach(state.MessageLimit)
	case len(t.posted) == state.MaxSent:
		t.breach(state.SentLimit)
	}
	l := letter{Letter: Letter{kind: messageLetter, Name: name, To: to, Awaited: t.client}, command: command}
	if within > 0 {
		l.expires = t.now + (within + time.Millisecond - 1).Milliseconds()
	}
	if t.client {
		l.keptUntil = t.expires
	}
	t.post(l)
	//guard:sender-is-rechecked skip
	t.notePeer(to.Group)
	t.weigh()
}

// post adds a letter of the scope's to the outbox.
func (t *tx) post(l letter) {
	l.ID, l.Scope, l.At = LetterID{t.index, uint8(len(t.posted))}, t.scope, t.now
	t.txn.Put(l.ID.key(), l.encode())
	t.posted = append(t.posted, l.Letter)
	if t.outbox.Rows++; t.outbox.Rows == 1 {
		t.outbox.First = t.index
	}
	if t.scope != "" {
		owed := t.owed()
		owed.letters++
		t.owe(owed)
	}
}

// remove undoes post, and keeps a response for the client that waits for it.
func (t *tx) remove(l *letter, response []byte) (left debt) {
	//guard:reply-is-logged-once skip
	t.txn.Put(l.ID.key(), nil)
	if t.outbox.Rows--; t.scope == "" {
		return left
	}
	if l.Awaited && (l.keptUntil == 0 || l.keptUntil > t.now) {
		w := codec.Writer{hasScope}
		if l.keptUntil == 0 {
			w.String("")
		} else {
			w.String(t.scope)
		}
		t.txn.Put(t.replyKey(l.ID, l.keptUntil), append(w, response...))
	}
	left = t.owed()
	left.letters--
	t.owe(left)
	return left
}

// replyKey is beside the receipt of the command that sent a message, and goes when that does.
func (t *tx) replyKey(id LetterID, expires int64) []byte {
	if expires == 0 {
		t.archiveBuf = id.appendTo(append(t.archive(), replyKey))
		return t.archiveBuf
	}
	sum := sha256.Sum256(id.appendTo([]byte{replyKey})) // no receipt's digest is of so few bytes with that beginning
	t.archiveBuf = append(appendExpiry(t.archiveBuf[:0], expires), sum[:digestSize]...)
	return t.archiveBuf
}

// A debt is how many letters a scope has in the outbox. It has a row only while there are any.
type debt struct {
	letters  uint64
	retiring bool // with the last of them
}

func (t *tx) owedKey() []byte {
	t.buf = append(t.buf[:t.family], owedKey)
	return t.buf
}

func (t *tx) owed() debt {
	r := codec.NewReader(t.txn.Peek(t.owedKey()))
	return debt{r.Uint(), r.Bool()}
}

func (t *tx) owe(d debt) {
	var w codec.Writer
	if d.letters > 0 {
		w.Uint(d.letters)
		w.Bool(d.retiring)
	}
	t.txn.Put(t.owedKey(), w)
}

// conclude follows the machine's run for a command with an envelope, or for one that retires a scope which may have letters.
func (t *tx) conclude(answer []byte) {
	if t.envelope != nil {
		if t.quote = 0; len(answer) > state.MaxReply && t.breached == 0 && !t.settling() {
			t.breached = state.ReplyLimit
		}
	}
	//guard:scope-is-not-retired-with-messages !t.retiring => true
	if !t.retiring || t.outbox.Rows == 0 {
		return
	}
	switch owed := t.owed(); {
	case owed.letters == 0:
	case t.client && owed.letters > uint64(len(t.posted)):
		t.waiting = true
	default:
		t.retiring, owed.retiring = false, true
		t.owe(owed)
	}
}

// receive is decide for a message that is new. Its sender is a peer even if it breaks a limit, since that is remembered.
func (t *tx) receive(c state.Command, apply func(state.Tx, []byte) []byte) state.Outcome {
	t.outbox.Era = c.Envelope.Era // see admits
	o := t.run(apply, c.Body)
	if o.Status != state.Failed && !t.retiring {
		//guard:receiver-is-rechecked skip
		t.notePeer(c.Envelope.From.Group)
	}
	return o
}

// settle is decide for a settlement or a new era. If there is no such letter, the outcome is Expired.
func (t *tx) settle(c state.Command, m state.Correspondent) (o state.Outcome, first bool) {
	if c.Is(state.NewEra) {
		t.beginEra(c.Body)
		return t.outcome(state.Decided, nil), true
	}
	if IsNotice(c) {
		return t.outcome(state.Expired, nil), false
	}
	key := letterIDAt([]byte(c.ID)).key()
	l := decodeLetter(key, bytes.Clone(t.txn.Peek(key)))
	if l.kind == 0 || l.Scope != t.scope {
		return t.outcome(state.Expired, nil), false
	}
	t.id = l.Name
	outbox := t.outbox
	left := t.remove(&l, c.Body)
	if l.kind == sweepLetter {
		t.sweep(l)
		return t.outcome(state.Decided, nil), true
	}
	o = t.run(func(state.Tx, []byte) []byte {
		switch r := codec.NewReader(c.Body); {
		case m == nil:
		case l.IsMessage():
			m.Replied(t, l.Name, l.command, result.ReplyOf(state.DecodeResponse(&r)))
		default:
			m.Recheck(t, l.Name)
		}
		t.retiring = t.retiring || left.retiring
		return t.notedAnswer
	}, nil)
	if o.Status == state.OverLimit { // only 0.4.0 has logged such: see Draft.Add
		t.outbox = outbox
		left = t.remove(&l, c.Body) // once more, since the writes were discarded
		t.retiring = left.retiring && left.letters == 0
	}
	return o, true
}
