package invocation

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func payloadOn(shards ...int) []byte {
	route := group.Group{ID: 7, Name: "route-1", Shards: shards, Crew: 30, Floor: 1 << 50}
	return golden.Must(json.Marshal(Payload{
		Version: Version, Store: json.RawMessage(`{"token": "<a&b>"}`),
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}, Retention: time.Hour},
	}))
}

// Bugs XG2 and XG3.
func TestNoFlippedBitPasses(t *testing.T) {
	sent := payloadOn(1, 3, 0, 4, 2)
	var laidOut bytes.Buffer
	json.Indent(&laidOut, sent, "", " ")
	for _, whole := range [][]byte{sent, laidOut.Bytes()} {
		if _, err := Decode(whole); err != nil {
			t.Fatal(err)
		}
	}
	for bit := range 8 * len(sent) {
		flipped := bytes.Clone(sent)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := Decode(flipped); err == nil {
			t.Fatalf("a worker would carry out %s", flipped)
		}
	}
}

func TestNoTwoRecordsAreOrderedOntoOneShard(t *testing.T) {
	for _, shards := range [][]int{{1, 3, 0, 4, 3}, {1, -3, 0}} {
		if _, err := Decode(payloadOn(shards...)); err == nil {
			t.Error("a worker would use shards", shards)
		}
	}
}
