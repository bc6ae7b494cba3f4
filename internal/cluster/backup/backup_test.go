package backup

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/shard/dump"
)

// The commands themselves are tested in package e2e.

func manifestOf(hosts string) (m Manifest) {
	for _, host := range strings.Fields(hosts) {
		m.Shards = append(m.Shards, Shard{Host: host, Store: "disk", Dump: &dump.Summary{}})
	}
	return m
}

func TestShardsThatWereApartStayApart(t *testing.T) {
	m := manifestOf("a b c d e a b")
	for hosts, want := range map[string]string{
		"v w x y z v w":   "",
		"t u v w x y z":   "",
		"v w x y z v w u": "",
		"v w x y z v":     "the backup has 7 shards, and the cluster file only 6",
		"v w x y z v v":   "store-0 and store-6 were on different machines",
	} {
		_, err := m.card(Target{ShardHosts: strings.Fields(hosts)})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("onto %s: got %v, want %q", hosts, err, want)
		}
	}
}

func TestMachinesAgreeOnTheNewClusterOnlyIfTheyRestoreTheSame(t *testing.T) {
	id := func(backup, self, hosts string) string {
		m := manifestOf("a b c d e")
		m.Cluster, m.checksum = "original", backup
		target := Target{Self: self}
		if hosts != "" {
			target.ShardHosts = strings.Fields(hosts)
		}
		card, err := m.card(target)
		if err != nil {
			t.Fatal(err)
		}
		return card.Cluster
	}
	first := id("monday", "a", "a b c d e")
	if other := id("monday", "b", "a b c d e"); other != first {
		t.Errorf("%s and %s", first, other)
	}
	seen := map[string]bool{"original": true}
	for _, id := range []string{first, id("tuesday", "a", "a b c d e"), id("monday", "v", "v w x y z"), id("monday", "a", ""), id("monday", "a", "")} {
		if seen[id] {
			t.Errorf("two clusters are called %s", id)
		}
		seen[id] = true
	}
}
