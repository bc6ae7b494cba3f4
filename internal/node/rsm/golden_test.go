package rsm

import (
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
				return encodeShortReceipt(r.Index)
			}
			return encodeFullReceipt(r.body, r.Outcome)
		},
		Decode: func(sample []byte) (r remembered, _ error) {
			r.body, r.Outcome = decodeReceipt(sample)
			return r, nil
		},
	}
	receipts.Pin(g, "a short receipt", remembered{nil, state.Outcome{Index: 300}})
	receipts.Pin(g, "a full receipt", remembered{[]byte("sixteen bytes..."), outcome})
	g.Pin("the full receipt of a long command", encodeFullReceipt([]byte("seventeen bytes.."), outcome))

	var keys golden.Table
	var call tx
	call.begin(nil, "morning", lsm.Progress{}, false)
	keys.Add("a machine's key", call.key("b17"))
	keys.Add("a short ID's receipt", call.receiptKey(strings.Repeat("i", 16)))
	keys.Add("a long ID's receipt", call.receiptKey(strings.Repeat("i", 17)))
	keys.Add("a kept command", call.keptKey(300))
	keys.Add("a listing", listingKey("morning"))
	g.Pin("the key space", keys.Bytes())

}
