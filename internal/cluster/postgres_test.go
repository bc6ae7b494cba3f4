package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The sixth shard would be the server's third.
func TestAShardIsNotAddedToAMinorityThatIsFull(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(file, []byte(sixShards), 0o600); err != nil {
		t.Fatal(err)
	}
	const minority = "postgres://db?failover=minority"
	s := Settings{File: file, SecretFile: "secret", Replicas: 5, Stores: []string{minority, minority, "disk:", "disk:", "disk:"}}
	r := running{machine: &machine{Settings: s, self: "m1"}}
	if err := r.reload(t.Context()); err == nil || !strings.Contains(err.Error(), "db:5432 has 3 shards") {
		t.Errorf("got %v", err)
	}
}

const sixShards = `
[[machines]]
hosts = ["m[1-6]"]
shards = 1
gateways = 1
keepers = 1
launchers = 1
mailboxes = 1
`
