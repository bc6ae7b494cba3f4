package rsm

import (
	"reflect"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A remembered call is what a receipt holds.
type remembered struct {
	body []byte
	state.Outcome
}

// A noted call is what a row of history holds.
type noted struct {
	state.Decision
	kept bool
}

func TestFormatOfReceipts(t *testing.T) {
	g := golden.Open(t, "entries")
	g.Unwritten("state.Outcome.Lasts", "state.Outcome.Replies")
	const at = 1_800_000_000_000
	first := state.Command{Scope: "morning", ID: "order-7", Body: []byte("hold")}
	outcome := state.Outcome{Status: state.Decided, Index: 300, At: at, Answer: []byte("held"), Quote: 200}
	notes := golden.Format[noted]{
		Encode: func(n noted) []byte {
			return encodeNote(n.Command, state.Outcome{Status: n.Status, Index: n.Index, At: n.At, Answer: n.Answer, Quote: n.Quote}, n.kept)
		},
		Decode: func(sample []byte) (noted, error) {
			n := decodeNote(300, sample)
			return noted{n.decision(), n.kept}, nil
		},
	}
	byUUID := state.Command{Scope: "morning", ID: "0f8fad5b-d9cb-469f-a165-70867728950e", Body: []byte("sell")}
	notes.Pin(g, "a row of history", noted{state.Decision{Index: 300, At: at, Command: first, Status: state.Decided, Answer: []byte("held"), Quote: 0}, true})
	notes.Pin(g, "a row of history with a UUID and a quotation", noted{state.Decision{Index: 300, At: at, Command: byUUID, Status: state.Decided, Answer: []byte("sold"), Quote: 200}, false})

	receipts := golden.Format[remembered]{
		Encode: func(r remembered) []byte {
			if r.Status == 0 {
				return appendShortReceipt(nil, r.Index)
			}
			return note{body: r.body, outcome: r.Outcome}.fullReceipt()
		},
		Decode: func(sample []byte) (r remembered, _ error) {
			r.body, r.Outcome = decodeReceipt(sample)
			return r, nil
		},
	}
	receipts.Pin(g, "a short receipt", remembered{nil, state.Outcome{Index: 300}})
	receipts.Pin(g, "a full receipt", remembered{[]byte("sixteen bytes..."), outcome})
	g.Pin("the full receipt of a long command", note{body: []byte("seventeen bytes.."), outcome: outcome}.fullReceipt())

	var keys golden.Table
	var call tx
	call.begin(nil, "morning", lsm.Progress{}, false)
	keys.Add("a machine's key", call.key("b17"))
	keys.Add("a short ID's receipt", call.receiptKey(strings.Repeat("i", 16), 0))
	keys.Add("a long ID's receipt", call.receiptKey(strings.Repeat("i", 17), 0))
	keys.Add("a kept command", call.keptKey(300))
	keys.Add("a listing", listingKey("morning"))
	g.Pin("the key space", keys.Bytes())

	expiring, fired := first, first
	expiring.Expires, fired.Due = at+60_000, at-3
	notes.Pin(g, "a row of history with an ID that expires", noted{state.Decision{Index: 300, At: at, Command: expiring, Status: state.Decided, Answer: []byte("held")}, false})
	notes.Pin(g, "a row of history for a timer", noted{state.Decision{Index: 300, At: at, Command: fired, Status: state.Decided, Answer: []byte("held")}, false})
	owned := g.Pin("a full receipt that expires", note{scope: []byte("morning"), expires: at, body: []byte("hold"), outcome: outcome}.fullReceipt())
	if _, o := decodeReceipt(owned); !reflect.DeepEqual(o, outcome) || string(owner(call.receiptKey("order-7", at), owned)) != "\x08smorning" {
		t.Errorf("it is read as %+v", o)
	}
	expiring.Body = []byte("seventeen bytes..")
	abridged := decodeNote(300, g.Pin("a row of history without its body", abridge(300, encodeNote(expiring, outcome, false))))
	if abridged.expires != expiring.Expires || abridged.due != 0 || abridged.body != nil || string(abridged.digest) != string(appendDigest(nil, expiring.Body)) {
		t.Errorf("it is read as %+v", abridged)
	}
	golden.Format[timer]{Encode: timer.encode, Decode: func(sample []byte) (timer, error) { return decodeTimer(sample), nil }}.
		Pin(g, "a timer", timer{due: at, failing: at - 1000, command: []byte("expire")})
	var timed golden.Table
	timed.Add("a receipt that expires", call.receiptKey("order-7", at))
	timed.Add("a timer", call.timerKey("lease"))
	timed.Add("a timer in the queue", queueKey(at, "morning", "lease"))
	timed.Add("the body that puts a timer off", putOff)
	g.Pin("the keys of timers, and of IDs that expire", timed.Bytes())
	golden.Format[timer]{Encode: timer.encode, Decode: func(sample []byte) (timer, error) { return decodeTimer(sample), nil }}.
		Pin(g, "a timer that was set after a leap", timer{due: at, since: at - 2000, command: []byte("expire")})

	from := state.Address{Group: "route-2", ID: 0xb1b2b3b4b5b6b7b8, Scope: "noon"}
	message, noteOfReply := first, state.Command{Scope: "morning", ID: "leg 1", Body: []byte("-"), Envelope: settlement}
	message.Envelope = &state.Envelope{Kind: state.Message, From: from, Era: 1 << 50, Version: 6}
	notes.Pin(g, "a row of history for a message", noted{state.Decision{Index: 300, At: at, Command: message, Status: state.Decided, Answer: []byte("held")}, false})
	notes.Pin(g, "a row of history for a reply", noted{state.Decision{Index: 300, At: at, Command: noteOfReply, Status: state.Decided, Answer: []byte("held")}, false})
	outcome.Sent = 2
	if n := decodeNote(300, g.Pin("a row of history that has sent messages", encodeNote(first, outcome, false))); !reflect.DeepEqual(n.outcome, outcome) {
		t.Errorf("it is read as %+v", n)
	}
	receipts.Pin(g, "the full receipt of a command that has sent messages", remembered{[]byte("hold"), outcome})
	id := LetterID{300, 1}
	row := letter{Letter{ID: id, Scope: "morning", Name: "leg 1", To: from, At: at, Awaited: true, kind: messageLetter}, at + 9000, at + 60_000, []byte("set")}
	golden.Format[letter]{Encode: func(l letter) []byte { return l.encode() }, Decode: func(sample []byte) (letter, error) { return decodeLetter(id.key(), sample), nil }}.
		Pin(g, "a letter", row)
	var posted golden.Table
	posted.Add("a letter", id.key())
	posted.Add("the other kinds", uint8(recheckLetter), uint8(sweepLetter))
	posted.Add("a scope's debt", call.owedKey())
	posted.Add("a reply", call.replyKey(id, 0))
	posted.Add("a reply that expires", call.replyKey(id, at))
	posted.Add("a peer", peerKey("route-2", "morning"))
	posted.Add("a settlement", row.Settlement(state.Response{}).ID)
	posted.Add("an era", eraCommand(9, 4, []string{"route-2", ""}).Body)
	g.Cover(recheckLetter, sweepLetter, state.NewEra)
	g.Pin("the keys of messages", posted.Bytes())
}

func FuzzNoteAndTimer(f *testing.F) {
	f.Add(encodeNote(state.Command{Scope: "s", ID: "i", Expires: 9}, state.Outcome{Status: state.Decided, At: 5}, false))
	f.Add(timer{due: 7, command: []byte("c")}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decodeNote(1, data).decision()
		if m := decodeTimer(data); !reflect.DeepEqual(decodeTimer(m.encode()).encode(), m.encode()) {
			t.Errorf("%+v does not read back", m)
		}
	})
}
