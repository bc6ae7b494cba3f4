package backup

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

// Bug UB3.
func TestARestoreOnATableNeedsNoHealedMachine(t *testing.T) {
	m := Manifest{Shards: []Shard{{Host: "a", Store: "dynamodb"}, {Host: "b", Store: "dynamodb"}}}
	m.retireHealed([]members.Shard{{}, {Dead: true}}, nil, nil)
	if gone := m.LeaveOutDead([]string{"a", "spare"}); gone != nil {
		t.Errorf("%v is left out, though there is a machine for it", gone)
	}
	hosts := []string{"a", ""}
	if gone, err := m.LeaveOutDead(hosts), m.checkHosts(hosts); !slices.Equal(gone, []int{1}) || err != nil {
		t.Errorf("without the dead machine, %v is left out: %v", gone, err)
	}
}
