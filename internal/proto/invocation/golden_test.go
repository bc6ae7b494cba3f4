package invocation

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// What Store and Mail hold is pinned with the card, in package datadir.
func TestFormatOfThePayload(t *testing.T) {
	g := golden.Open(t, "payload")
	route := group.Group{ID: 0xb1b2b3b4b5b6b7b8, Name: "route-1", Number: 300, Shards: []int{7, 0, 4}, Crew: 30, Machine: "ferrybook", Version: 6}
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a payload", Payload{
		Version: Version, Store: json.RawMessage(`"the shards"`), Mail: json.RawMessage(`"the mailboxes"`), Table: 1<<63 + 1,
		Orders: Orders{
			Invocation: "launch-1", Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}},
			Handover: true, Retention: time.Hour, Bandwidth: 75e6, StoreLatency: 15 * time.Millisecond,
		},
	})
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a payload with riders", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`),
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}, Piggybacks: true},
	})
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a vital payload", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`),
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}, Vital: true},
	})
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a payload with spares", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`), Spares: []string{"0a1b2c3d"},
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}},
	})
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a payload with a bucket", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`), Table: 7, Bucket: "ledger",
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}},
	})
	route.Floor, route.First = 1<<50, 0xc1c2c3c4c5c6c7c8
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a function's payload", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`), Invoked: 1_800_000_000_000,
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}},
	})
	route.Moves, route.Born[1] = 2, 71
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a group that has moved", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`),
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}},
	})
	setBack := route
	setBack.Era = 1 << 50
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a group that was set back", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`),
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: setBack, Incarnation: 9}}},
	})
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a payload with a revision", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`), Revision: 4,
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9}}},
	})
	golden.Format[Payload]{Encode: golden.JSON[Payload]().Encode, Decode: Decode}.Pin(g, "a group that wakes", Payload{
		Version: Version, Store: json.RawMessage(`null`), Mail: json.RawMessage(`null`),
		Orders: Orders{Slot: route.Slot(2), Assignments: []Assignment{{Group: route, Incarnation: 9, Waking: true, Callers: []string{"courier-1"}}}},
	})
	g.Pin("the environment", golden.Table{{EnvWorker, EnvHost, EnvDeadline, EnvLogLevel}}.Bytes())
	g.Pin("the variable that asks for the machines", []byte(EnvDescribe))
	golden.JSON[Release]().Pin(g, "a machine of the program", Release{"bank", 1, 2})
	g.Pin("the board's variable", []byte(EnvBoard))
}
