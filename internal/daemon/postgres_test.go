package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

// The sixth shard would be the server's third.
func TestAShardIsNotAddedToAMinorityThatIsFull(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(file, []byte(fiveShards), 0o600); err != nil {
		t.Fatal(err)
	}
	const minority = "postgres://db?failover=minority"
	m := machine{Settings: Settings{File: file, Machine: "m1", SecretFile: "secret", Replicas: 5, Stores: []string{minority, minority, "disk:", "disk:", "disk:"}}}
	cache, err := m.survey()
	if err := errors.Join(err, m.checkMinorities(t.Context())); err != nil {
		t.Fatal(err)
	}
	sixth := members.Spec{Host: "m6", Roles: members.Roles{Shards: 1}}
	if err := errors.Join(cache.List.Admit(sixth), m.checkNewcomer(cache.List, sixth)); err == nil || !strings.Contains(err.Error(), "db:5432 has 3 shards") {
		t.Errorf("got %v", err)
	}
}

const fiveShards = `
[[machines]]
hosts = ["m[1-5]"]
shards = 1
gateways = 1
keepers = 1
launchers = 1
mailboxes = 1
`
