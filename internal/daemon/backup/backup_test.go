package backup

import (
	"strconv"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// The commands themselves are tested in package e2e.

func manifestOf(hosts string) (m Manifest) {
	m.Cluster, m.checksum = "original", checksum([]byte("{}"))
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

func TestMachinesAreOfOneOriginOnlyIfTheyRestoreTheSame(t *testing.T) {
	origin := func(backup, self string) stamp.Origin {
		m := manifestOf("a b c d e")
		m.checksum = checksum([]byte(strconv.Quote(backup)))
		card, err := m.card(Target{Self: self, ShardHosts: strings.Fields("a b c d e")})
		if err != nil || card.Cluster != "" || card.Founding {
			t.Fatalf("the card is %+v: %v", card, err)
		}
		return card.Origin
	}
	if a, b, other := origin("monday", "a"), origin("monday", "b"), origin("tuesday", "a"); a != b || a == other {
		t.Errorf("one backup gives %v and %v, and another %v", a, b, other)
	}
}
