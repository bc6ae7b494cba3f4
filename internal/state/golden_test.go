package state

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/golden"
	"github.com/ferrybook/mayfly/internal/snapshot"
)

// A remembered call is what a receipt holds.
type remembered struct {
	body []byte
	Outcome
}

// A noted call is what a row of history holds.
type noted struct {
	Decision
	kept bool
}

func TestFormatOfEntriesAndReceipts(t *testing.T) {
	g := golden.Open(t, "entries")
	const at = 1_800_000_000_000
	first := Command{Scope: "morning", ID: "order-7", Body: []byte("hold")}
	second := Command{Scope: "evening", ID: "order-8"}
	golden.Format[Batch]{Encode: Batch.Encode, Decode: DecodeBatch}.
		Pin(g, "a log entry", Batch{Stamp: at, Version: 6, Digest: 0x0102030405060708, Weight: 400, Commands: []Command{first, second}})
	golden.Format[Page]{Encode: Page.Encode, Decode: DecodePage}.Pin(g, "a page of history", Page{Next: 303, Decisions: []Decision{
		{Index: 300, At: at, Command: first, Status: Decided, Answer: []byte("held"), Quote: 200},
		{Index: 302, At: at + 1, Command: second, Status: OverLimit, Answer: []byte{byte(KeyLimit)}},
	}})

	outcome := Outcome{Status: Decided, Index: 300, At: at, Answer: []byte("held"), Quote: 200}
	notes := golden.Format[noted]{
		Encode: func(n noted) []byte {
			return encodeNote(n.Command, Outcome{n.Status, n.Index, n.At, n.Answer, n.Quote}, n.kept)
		},
		Decode: func(sample []byte) (noted, error) {
			n := decodeNote(300, sample)
			return noted{n.decision(), n.kept}, nil
		},
	}
	byUUID := Command{Scope: "morning", ID: "0f8fad5b-d9cb-469f-a165-70867728950e", Body: []byte("sell")}
	notes.Pin(g, "a row of history", noted{Decision{300, at, first, Decided, []byte("held"), 0}, true})
	notes.Pin(g, "a row of history with a UUID and a quotation", noted{Decision{300, at, byUUID, Decided, []byte("sold"), 200}, false})

	receipts := golden.Format[remembered]{
		Encode: func(r remembered) []byte {
			if r.Status == 0 {
				return encodeShortReceipt(r.Index)
			}
			return encodeFullReceipt(r.body, r.Outcome)
		},
		Decode: func(sample []byte) (r remembered, _ error) {
			r.body, r.Outcome = decodeReceipt(sample)
			return r, nil
		},
	}
	receipts.Pin(g, "a short receipt", remembered{nil, Outcome{Index: 300}})
	receipts.Pin(g, "a full receipt", remembered{[]byte("sixteen bytes..."), outcome})
	g.Pin("the full receipt of a long command", encodeFullReceipt([]byte("seventeen bytes.."), outcome))

	var keys golden.Table
	var call tx
	call.begin(nil, "morning", snapshot.Progress{}, false)
	keys.Add("a machine's key", call.key("b17"))
	keys.Add("a short ID's receipt", call.receiptKey(strings.Repeat("i", 16)))
	keys.Add("a long ID's receipt", call.receiptKey(strings.Repeat("i", 17)))
	keys.Add("a kept command", call.keptKey(300))
	keys.Add("a listing", listingKey("morning"))
	g.Pin("the key space", keys.Bytes())

	statuses, limits := []Status{Decided, Reused, Retired, Trimmed, OverLimit, Failed, Overloaded}, []Limit{KeyLimit, ValueLimit, AnswerLimit, WrittenLimit}
	g.Cover(statuses, limits)
	var numbers golden.Table
	for i, name := range strings.Fields("decided reused retired trimmed over-limit failed overloaded") {
		numbers.Add(name, uint8(statuses[i]))
	}
	for i, name := range strings.Fields("key value answer written") {
		numbers.Add(name+" limit", uint8(limits[i]), []int{MaxKey, MaxValue, MaxAnswer, MaxWritten}[i])
	}
	g.Pin("statuses and limits", numbers.Bytes())
}
