package invocation

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Lambda takes an event of 1 MB. A quarter is left for addresses and certificates.
func TestTheLongestOrdersFitOneRequest(t *testing.T) {
	g := group.Group{ID: 1e19, Name: strings.Repeat("n", 64), Number: 1e9, Crew: 1e9, Shards: []int{1000, 1001, 1002, 1003, 1004}}
	orders := Orders{Assignments: slices.Repeat([]Assignment{{Group: g, Incarnation: 1e9}}, group.MaxNodesPerWorker)}
	data, err := json.Marshal(orders)
	if err != nil || len(data) > 768<<10 {
		t.Errorf("they take %d bytes: %v", len(data), err)
	}
}
