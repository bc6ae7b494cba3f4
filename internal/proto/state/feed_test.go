package state

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfFeeds(t *testing.T) {
	g := golden.Open(t, "feeds")
	const at = 1_800_000_000_000
	name, page := Name{"morning", "b7"}, Changes{Next: 310}
	for kind := ItemSet; kind <= ManyItems; kind++ {
		page.List = append(page.List, Change{Index: 300, At: at, Name: name, Kind: kind, Due: at + 5, Value: []byte("held")})
	}
	golden.Format[Changes]{Decode: DecodeChanges, Encode: func(cs Changes) []byte {
		var w, scratch codec.Writer
		w.Uint(cs.Next)
		for _, c := range cs.List {
			c.Encode(&w, &scratch)
		}
		return w
	}}.Pin(g, "a page of changes", page)
	for kind, what := range map[ViewKind]string{ViewAll: "all", ViewDue: "what is due", ViewLapsedInside: "what is due in a scope", ViewNames: "names", ViewCommand: "a command"} {
		golden.Format[View]{Encode: View.Encode, Decode: DecodeView}.Pin(g, "a view of "+what, View{kind, name, "b5", at, 300, []Name{name}})
	}
	golden.Format[Sight]{Encode: Sight.Encode, Decode: DecodeSight}.Pin(g, "a sight", Sight{[]byte{9}, []byte{0}, true, name})
}
