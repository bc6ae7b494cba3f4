package datadir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/remote"
)

// The members "mail" and "store" are also those of a worker's payload.
func TestFormatOfTheCard(t *testing.T) {
	g := golden.Open(t, "card")
	g.Unwritten("auth.Security.CertFile", "auth.Security.KeyFile", "auth.Security.Tokens", "auth.Security.TokenFile", "auth.Security.Machine") // only servers have these
	g.Unwritten("natsbox.Config.HearsGuest")
	g.Pin("the files", golden.Table{{SecretFile, CardFile, CAFile, ProgressFile, RestoringFile}}.Bytes())
	g.Recall("the file of a dry run", nil) // which is now ignored
	g.Pin("the file of a clone", []byte(DoubleFile))

	dir := t.TempDir()
	path := filepath.Join(dir, CardFile)
	f := golden.Must(Lock(dir))
	defer f.Unlock()
	file := golden.Format[Card]{
		Encode: func(card Card) []byte {
			if err := f.WriteCard(card); err != nil {
				t.Fatal(err)
			}
			return golden.Must(os.ReadFile(path))
		},
		Decode: func(sample []byte) (Card, error) {
			if err := os.WriteFile(path, sample, 0o600); err != nil {
				t.Fatal(err)
			}
			return ReadCard(dir)
		},
	}
	whole := Card{
		Format: 3, Cluster: "cluster", Founding: true, LastInstance: "instance",
		Path: "/var/lib/mayfly", Listen: "host-1:8080", Admin: "host-1:8081",
		Mail: natsbox.Config{
			Servers: []natsbox.Server{{URL: "host-1:12400", Host: "host-1", Zone: "north"}}, Prefix: "mayfly.iinstance",
			Security: auth.Security{Token: "mail token", CA: "authority", Cert: "certificate", Key: "key", Name: "mail.mayfly.internal"},
			User:     "user", Password: "password", Credentials: "credentials",
			Faults: natsbox.Faults{
				Latency: delay.Latency{P50: time.Millisecond, P99: time.Second},
				Loss:    0.1, Duplication: 0.2, HoldBack: 0.3, HoldFor: time.Minute,
			},
		},
		Store: remote.Config{
			Shards: []string{"host-1:12200"}, Security: auth.Security{Token: "store token", Instance: "instance"},
			Cluster: "cluster", Instance: "instance", Bandwidth: 75,
		},
		NodesPerWorker: 20, Replicas: 5, ShardHosts: []string{"host-1"}, ShardZones: []string{"north"}, Stores: []string{"disk"}, Alone: true,
		ShardControls: []string{"host-1:12300"}, SecretFile: "/etc/mayfly/secret",
	}
	restored := Card{Format: 3, Cluster: "cluster", Restored: 1_800_000_000_000}
	file.Reads(g, "cluster.json", whole)
	file.Reads(g, "a restored cluster.json", restored)
	file.Reads(g, "a restored cluster.json, with its terms lifted", restored)
	file.Reads(g, "a restored cluster.json, with its mark", restored)

	whole.Format, whole.Origin, whole.Restored = 4, stamp.Origin{Cluster: "original", Backup: "backup"}, restored.Restored
	file.Reads(g, "cluster.json, format 4", whole)
	file.Reads(g, "cluster.json during a founding", Card{Format: 4, Cluster: "cluster", Origin: whole.Origin, AwaitsCatalog: true})

	whole.Format, whole.AwaitsCatalog = 5, true
	file.Reads(g, "cluster.json, format 5", whole)
	file.Reads(g, "cluster.json of a lone machine with two gateways", Card{Format: 5, Cluster: "cluster", Gateways: []string{"127.0.0.1:40001", "127.0.0.1:40003"}})
	file.Reads(g, "cluster.json with its origin's retention", Card{Format: 5, Cluster: "cluster", OriginRetention: 3600e9})
	file.Reads(g, "cluster.json in the place of another cluster's", Card{Format: 5, Cluster: "cluster", Supplanted: "old"})
	file.Reads(g, "cluster.json after init --replace", Card{Format: 5, Founding: true, Replaces: []string{"earlier"}})
	file.Reads(g, "cluster.json with its folder's birth", Card{Format: 5, Cluster: "cluster", Birth: "12@1800000000.000000001"})

	whole.Format, whole.Gateways, whole.OriginRetention = 6, []string{"127.0.0.1:40001"}, time.Hour
	whole.Supplanted, whole.Replaces, whole.Birth = "old", []string{"earlier"}, "12@1800000000.000000001"
	file.Reads(g, "cluster.json, format 6", whole)
	file.Reads(g, "cluster.json of several machines", Card{Format: 6, Cluster: "cluster", BasePort: 12000, Supplanted: "second first"})
	file.Reads(g, "cluster.json before a restore's founding", Card{Format: 6, Origin: whole.Origin, OriginControls: []string{"host-1:12000"}, NoCopies: true})

	whole.Format, whole.BasePort, whole.OriginControls, whole.NoCopies = 7, 12000, []string{"host-1:12000"}, true
	whole.Trial, whole.Landmarks, whole.OriginLandmarks = true, "/state/mayfly", "/service/mayfly"
	file.Pin(g, "cluster.json, format 7", whole)
	file.Pin(g, "cluster.json of a lone machine, restored from another", Card{Format: 7, Retention: time.Hour, OriginUnplaced: true})
	file.Pin(g, "cluster.json with a guest's tokens", Card{Format: 7, Mail: natsbox.Config{Security: auth.Security{Token: "mail token", Own: true}}}.ForGuests())
	golden.JSON[Memo]().Pin(g, "memo.json", Memo{[]string{"host-1:12000"}, time.Hour})
	golden.JSON[Landmark]().Pin(g, "landmark.json", Landmark{"/var/lib/mayfly", "cluster", "12@1800000000.000000001", "/var 2@0.000000000", 0})
	golden.JSON[Landmark]().Pin(g, "landmark.json, after a restore", Landmark{Path: "/var/lib/mayfly", Cluster: "cluster", Restored: 1800000000000})
}
