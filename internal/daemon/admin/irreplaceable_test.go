package admin

import (
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard"
)

func (w *wreck) redundancy() (r shard.Redundancy) {
	call, answer := httptest.NewRequestWithContext(w.Context(), "GET", shard.RedundancyPath+"4", nil), httptest.NewRecorder()
	call.SetPathValue("shard", "4")
	New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil)).ServeRedundancy(answer, call)
	w.must(json.Unmarshal(answer.Body.Bytes(), &r))
	return r
}

// Bug XC2.
func TestADamagedShardIsToldOfAPredecessorUntilThatIsDropped(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.goesOn(w.disks)
		old := w.routes[0]
		if r := w.redundancy(); !r.Refilled || r.Needed != "" || !strings.Contains(r.Irreplaceable, old.ID.String()) {
			w.Errorf("the predecessor's files may be deleted: %+v", r)
		}
		w.must(w.list.Drop(w.Context(), old.Name, old.ID))
		if r := w.redundancy(); !r.Refilled || r.Irreplaceable != "" {
			w.Errorf("they are kept after the drop: %+v", r)
		}
	})
}
