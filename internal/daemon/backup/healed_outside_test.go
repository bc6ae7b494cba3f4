package backup

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestARestoreOnATableNeedsNoHealedMachine(t *testing.T) {
	m := Manifest{Shards: []Shard{{Host: "a", Store: "dynamodb"}, {Host: "b", Store: "dynamodb"}}}
	m.retireHealed([]members.Shard{{}, {Dead: true}}, nil, nil)
	knownissue.Expect(t, "UB3", "the backup has 2 shards", m.checkHosts([]string{"a", ""}))
}
