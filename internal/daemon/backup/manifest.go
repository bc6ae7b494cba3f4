// Package backup copies a running cluster's shards into one folder, here or in a bucket, and
// makes data folders from such a copy.
//
//	backup.json       the Manifest, written last
//	store-N.dump.zst  shard N's dump
//	store-N.outline   in a series, what its next dump may leave out: see series.go
//
// The dumps are taken within moments of each other, and need not be from one
// instant. A write that was saved before the backup began is in a majority of its
// route's records, and a restored route takes the most advanced of all its logs.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/shard/dump"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store"
)

// ManifestFile is the name of the manifest in a backup.
const ManifestFile = datadir.BackupFile

// A backup of format 2 to 5 is read as it is. The number was raised for the sake of what the dumps hold.
const oldestFormat, format = 2, 6

// A Manifest describes a backup, and the shape of the cluster that it is of. The
// placement of each route is in the catalog, among the shards' records.
type Manifest struct {
	Name           string    `json:"name,omitempty"` // in its series, if it is in one
	Cluster        string    `json:"cluster"`
	Began          time.Time `json:"began"`
	Replicas       int       `json:"replicas"`
	NodesPerWorker int       `json:"nodes_per_worker"`
	Shards         []Shard   `json:"shards"` // by number
	// Lost names the routes of which a majority of the records were lost, or on shards that were down.
	Lost []string `json:"lost,omitempty"`
	// ForksUnpaused says that a stream may have been forked between the beginnings of two dumps.
	ForksUnpaused bool `json:"forks_unpaused,omitempty"`
	// Restored is as in the cluster's datadir.Card.
	Restored int64 `json:"restored,omitempty"`
	// Retention is the cluster's --log-retention. A lone machine's backup has none before format 6.
	Retention time.Duration `json:"retention,omitempty"`
	// BasePort is that of a cluster of several machines.
	BasePort int `json:"base_port,omitempty"`
	// Landmarks is as in the datadir.Card of a lone machine.
	Landmarks string `json:"landmarks,omitempty"`
	// Dated is the date of the last event that any dump shows. Only format 2 has it.
	Dated uint64 `json:"dated,omitempty"`

	// These are set by ReadManifest.
	checksum string
	format   int
}

// A Shard is one shard's part of a manifest.
type Shard struct {
	Host  string        `json:"host"` // empty for one that has left the cluster, which is Down too
	Zone  string        `json:"zone,omitempty"`
	Store string        `json:"store"`          // as in datadir.Card
	Dump  *dump.Summary `json:"dump,omitempty"` // nil for a table, and before format 5 for a database
	// Down says that it did not answer. It has no dump, and refills after a restore.
	Down bool `json:"down,omitempty"`
	// Dead says that it is on a table, and that its machine counted as dead. Only the table's copy shows whether it is needed.
	Dead bool `json:"dead,omitempty"`
	// In a series: the shard's boot, and the checksum of the dump's outline.
	Boot    store.Boot `json:"boot,omitempty,string"`
	Outline string     `json:"outline,omitempty"`
}

// Origin returns that of a cluster which is restored from the backup.
func (m Manifest) Origin() stamp.Origin {
	return stamp.Origin{Cluster: m.Cluster, Backup: m.checksum[:16]}
}

// Outside returns the kind of outside store that the cluster has, or "" if all its
// data is in the backup.
func (m Manifest) Outside() string {
	for _, s := range m.Shards {
		if s.Dump == nil && !s.Down {
			return s.Store
		}
	}
	return ""
}

// HasDatabases reports whether some of the dumps are of PostgreSQL, or of a bucket.
func (m Manifest) HasDatabases() bool {
	return slices.ContainsFunc(m.allShards(), m.HasDatabase)
}

// HasDatabase reports whether a shard's is.
func (m Manifest) HasDatabase(n int) bool {
	return n < len(m.Shards) && m.Shards[n].Dump != nil && !m.Shards[n].isOnDisk()
}

// TakesAnyCopies reports whether the backup is from when the manual let each store be copied at a time of its own. There may be no other copies.
func (m Manifest) TakesAnyCopies() bool { return m.format < 5 }

// CheckClock returns an error if a clock reads earlier than the backup. A restored cluster's indexes leap by its clock.
func (m Manifest) CheckClock(now time.Time) error {
	const skew = 10 * time.Second // as between machines whose clocks are right
	//guard:no-restore-by-a-clock-before-its-backup false
	if now.Add(skew).Before(m.Began) {
		return fmt.Errorf("this machine's clock reads %s, and the backup began later, at %s. Set the clock, or indexes may be given out twice. "+
			"If it is the backup's date that is wrong, add --misdated", now.UTC().Format(time.RFC3339), m.Began.Format(time.RFC3339))
	}
	return nil
}

// Down names the shards that did not answer.
func (m Manifest) Down() (ids []string) {
	for n, s := range m.Shards {
		if s.Down && s.Host != "" {
			ids = append(ids, topology.ID(topology.Store, n))
		}
	}
	return ids
}

// Incomplete returns an error if some routes had lost most of their records.
func (m Manifest) Incomplete() error {
	const most = 5
	if len(m.Lost) == 0 {
		return nil
	}
	names := strings.Join(m.Lost[:min(len(m.Lost), most)], ", ")
	if len(m.Lost) > most {
		names += fmt.Sprintf(" and %d more", len(m.Lost)-most)
	}
	return fmt.Errorf("most of the records of %s are lost or out of reach, so acknowledged writes may be missing", names)
}

// Bytes returns the size of all the records in the backup.
func (m Manifest) Bytes() (n int64) {
	for _, s := range m.Shards {
		if s.Dump != nil {
			n += s.Dump.Bytes
		}
	}
	return n
}

// An envelope is the manifest's file.
type envelope struct {
	Format   int             `json:"format"`
	SHA256   string          `json:"sha256"` // of Manifest, without its white space
	Manifest json.RawMessage `json:"manifest"`
}

func checksum(manifest []byte) string {
	var compact bytes.Buffer
	json.Compact(&compact, manifest) // both callers have valid JSON
	sum := sha256.Sum256(compact.Bytes())
	return hex.EncodeToString(sum[:])
}

func (m Manifest) encode() ([]byte, error) {
	body, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	file, err := json.MarshalIndent(envelope{format, checksum(body), body}, "", "  ")
	return append(file, '\n'), err
}

// ReadManifest reads the manifest of the backup in a folder, or at a URL.
func ReadManifest(ctx context.Context, where string) (Manifest, error) {
	dir, err := locate(ctx, where)
	if err != nil {
		return Manifest{}, err
	}
	return readManifest(dir)
}

func readManifest(dir place) (m Manifest, err error) {
	path := dir.join(ManifestFile)
	file, err := path.read()
	if errors.Is(err, fs.ErrNotExist) {
		return m, fmt.Errorf("%s has no %s: it is not a backup, or one that was never finished", dir, ManifestFile)
	} else if err != nil {
		return m, err
	}
	var e envelope
	if err := json.Unmarshal(file, &e); err != nil {
		return m, fmt.Errorf("%s is damaged: %w", path, err)
	}
	switch {
	case e.Format < oldestFormat || e.Format > format:
		return m, fmt.Errorf("%s has format %d, and this program reads %d to %d", path, e.Format, oldestFormat, format)
	case e.SHA256 != checksum(e.Manifest):
		return m, fmt.Errorf("%s is damaged, or has been edited", path)
	}
	m.checksum, m.format = e.SHA256, e.Format
	return m, json.Unmarshal(e.Manifest, &m)
}
