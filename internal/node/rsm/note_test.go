package rsm

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

func FuzzAnIDComesBackAsItWasSent(f *testing.F) {
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	for _, id := range []string{"", uuid, uuid + "0", uuid[:35] + "E", uuid[:35] + "-", "g" + uuid[1:], uuid[:8] + "0" + uuid[9:], uuid[:16]} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		stored := encodeNote(state.Command{ID: id}, state.Outcome{Status: state.Decided}, false)
		if got := decodeNote(1, stored).decision().ID; got != id {
			t.Errorf("%q came back as %q", id, got)
		}
	})
}
