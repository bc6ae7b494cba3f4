// Package datadir is a machine's data folder: who may use it, and what `up`
// leaves there.
//
//	secret        the root of all credentials, unless --secret-file names another
//	cluster.json  the Card: which cluster this is, its shape, and how to reach it; room for the next is kept beside it
//	machines.json the list of machines, as last heard
//	ca.pem        with --tls, the authority that vouches for its ports
//	progress      how far the cluster's shards have come
//	progress.*    how far one has come since, if `up` was hanging
//	uptime.json   with --idle-after on a lone machine, how long its last boots have lasted
//	restoring     says that `mayfly restore` has begun, and has not finished
//	store-N/      shard N's stamp and records
package datadir

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/remote"
)

// The files in a folder.
const (
	SecretFile        = "secret"
	CardFile          = "cluster.json"
	MachinesFile      = "machines.json"
	CAFile            = "ca.pem"
	ProgressFile      = "progress"
	SpareProgressFile = ProgressFile + ".spare"
	StepsFile         = ProgressFile + ".steps"
	DeputyFile        = ProgressFile + ".deputy"
	NotePrefix        = ProgressFile + "."
	UptimeFile        = "uptime.json"
	DoubleFile        = "double"
	RestoringFile     = "restoring"
)

// The files in a backup.
const (
	BackupFile = "backup.json"
	SeriesFile = "SERIES"
	DumpSuffix = ".dump.zst"
)

// The layouts of a data folder. Up to 2, a group's records were named after the group and not
// its ID, so they would all seem to be lost. A folder of format 3 to 6 is read as it is. Its card is
// rewritten before any server starts, so that older programs refuse it.
const (
	oldestFormat = 3
	Format       = 7
)

// A Card says how to reach the cluster that last ran in a folder, and how it was
// laid out. It holds the tokens of the mailboxes and the store.
type Card struct {
	Format  int    `json:"format"`  // of the whole folder; set by WriteCard
	Cluster string `json:"cluster"` // the ID that its shards are stamped with; empty until it is founded
	// Founding says that this machine drew that ID, and has yet to open its catalog.
	// With no ID yet, it says that a lone machine has been told to draw one.
	Founding bool `json:"founding,omitempty"`
	// Replaces has the clusters that a lone machine has been told to give up for that: see Landmark. An origin among them is known to be off.
	Replaces []string `json:"replaces,omitempty"`
	// Trial says that a lone machine's restored cluster is not for customers. It may run beside its origin, and holds up no other restore.
	Trial bool `json:"trial,omitempty"`
	// Origin is what the cluster was restored from.
	Origin stamp.Origin `json:"origin,omitzero"`
	// AwaitsCatalog says that this machine has been restored, and has yet to see the new cluster's catalog open.
	AwaitsCatalog bool `json:"awaits_catalog,omitempty"`
	// Restored is a time that the indexes of all routes must leap past after a restore, in Unix milliseconds, or 0.
	Restored int64 `json:"restored,omitempty"`
	// OriginRetention is the --log-retention that a restored cluster begins with, or 0.
	OriginRetention time.Duration `json:"origin_retention,omitempty"`
	// OriginControls are the control addresses of the machines that had the origin's shards, which a founding asks.
	// OriginUnplaced says that their port is a guess, or that the origin was a lone machine, which has none.
	// A founding also searches OriginLandmarks, which were the origin's Landmarks.
	// NoCopies says that, among several stores, none may be a copy that other tools have made. All four end with the founding.
	OriginControls  []string `json:"origin_controls,omitempty"`
	OriginUnplaced  bool     `json:"origin_unplaced,omitempty"`
	OriginLandmarks string   `json:"origin_landmarks,omitempty"`
	NoCopies        bool     `json:"no_copies,omitempty"`
	// Supplanted has the clusters whose folders this restored one has replaced at its path, separated by spaces. None may run beside it.
	Supplanted string `json:"supplanted,omitempty"`
	// LastInstance is the last that the machine was in. Store names one only while it still is.
	LastInstance string `json:"last_instance,omitempty"`
	// Path is where the folder was when `up` last ran in it. A restored one has none.
	Path string `json:"path"`
	// Birth is that of the folder then: see BirthOf.
	Birth string `json:"birth,omitempty"`
	// Landmarks is where a lone machine kept its own then. A service and its user's shell may differ in that.
	Landmarks string `json:"landmarks,omitempty"`

	Listen string `json:"listen,omitempty"` // this machine's gateways
	Admin  string `json:"admin"`
	// Gateways has the loopback address of each of a lone machine's gateways, if it has several. They keep their ports.
	Gateways []string `json:"gateways,omitempty"`

	Mail           natsbox.Config `json:"mail"`
	Store          remote.Config  `json:"store"`
	NodesPerWorker int            `json:"nodes_per_worker"` // 0 for auto
	Replicas       int            `json:"replicas"`
	Retention      time.Duration  `json:"retention,omitempty"` // a lone machine's --log-retention: that of several is in their list
	ShardHosts     []string       `json:"shard_hosts"`         // each shard's machine, by number
	ShardZones     []string       `json:"shard_zones,omitempty"`
	Stores         []string       `json:"stores"` // each shard's kind of store
	Alone          bool           `json:"alone"`  // the cluster has one machine

	// What a backup needs in order to reach the shards' control ports.
	ShardControls []string `json:"shard_controls"`
	SecretFile    string   `json:"secret_file"`
	BasePort      int      `json:"base_port,omitempty"` // 0 on a lone machine
}

// NoteOrigin says where a restored folder's origin has run: on its shards' hosts, and at a base port. If that is 0, ownPort is tried.
func (c *Card) NoteOrigin(shardHosts []string, basePort, ownPort int) {
	c.OriginControls, c.OriginUnplaced = nil, basePort == 0
	hosts := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(shardHosts))), func(host string) bool { return host == "" })
	if len(hosts) == 1 && basePort == 0 {
		return // a lone machine listens on loopback
	}
	for _, host := range hosts {
		c.OriginControls = append(c.OriginControls, net.JoinHostPort(host, strconv.Itoa(cmp.Or(basePort, ownPort))))
	}
}

// ErrUnfinished means that a folder holds part of a backup, and is of use only to another restore.
var ErrUnfinished = errors.New("has not finished: if it was cut short, run it again")

// ReadCard reads the card in dir. If no cluster has run there, the error wraps
// fs.ErrNotExist.
func ReadCard(dir string) (Card, error) {
	var card Card
	if _, err := os.Stat(filepath.Join(dir, RestoringFile)); err == nil {
		return card, fmt.Errorf("a restore into %s %w", dir, ErrUnfinished)
	}
	path := filepath.Join(dir, CardFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return card, cmp.Or(checkKind(dir), err)
	}
	if err != nil {
		return card, err
	}
	if err := json.Unmarshal(data, &card); err != nil {
		return card, fmt.Errorf("%s: %w", path, err)
	}
	switch {
	case card.Format < oldestFormat:
		return Card{}, fmt.Errorf("%s: %w", dir, stamp.ErrOlder)
	case card.Format > Format:
		return Card{}, fmt.Errorf("%s is from a newer version of Mayfly: it has format %d, and this one reads %d", dir, card.Format, Format)
	}
	return card, nil
}

// checkKind returns an error if a folder without a card holds a cluster's data in another
// form. It would be taken for a new cluster's, with an empty ledger.
func checkKind(dir string) error {
	entries, _ := os.ReadDir(dir) // a folder that is missing holds nothing
	for _, e := range entries {
		switch name := e.Name(); {
		case name == BackupFile || name == SeriesFile || strings.HasSuffix(name, DumpSuffix):
			return fmt.Errorf("%s is not empty, and it is a backup: make a data folder from it, elsewhere, with `mayfly restore`", dir)
		case name == stamp.File:
			return fmt.Errorf("%s is one shard's folder, and not a data folder: name the one that holds it", dir)
		}
	}
	return nil
}

// ErrInUse means that another process holds the folder.
var ErrInUse = errors.New("the data folder is in use by another `mayfly up`")

// A Folder is a data folder that this process holds.
type Folder struct{ dir *os.File }

// Lock takes an existing folder, and changes nothing in it. The kernel lets go
// when the process ends, so no lock is ever stale.
func Lock(path string) (*Folder, error) { return lock(path, syscall.LOCK_EX) }

func lock(path string, how int) (*Folder, error) {
	dir, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), how|syscall.LOCK_NB); err != nil {
		dir.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrInUse
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Folder{dir}, nil
}

// Unlock lets go of the folder.
func (f *Folder) Unlock() { f.dir.Close() }

// Path returns where the folder is.
func (f *Folder) Path() string { return f.dir.Name() }

// WriteCard replaces the card.
func (f *Folder) WriteCard(card Card) error {
	// These come first, since the card ends the folder's being new, or an older release's.
	f.disownLandmark(card.Cluster)
	f.retireLandmark()
	card.Format = Format
	data, err := json.MarshalIndent(card, "", "  ")
	if err != nil {
		return err
	}
	return f.Write(CardFile, append(data, '\n'))
}

// KeepRoomForCard makes the file in which the next card will be written, so that a disk which fills
// meanwhile has an inode and blocks for it. A failure costs only that.
func (f *Folder) KeepRoomForCard() {
	const growth = 4 << 10
	path := filepath.Join(f.dir.Name(), CardFile)
	if card, err := os.Stat(path); err == nil {
		os.WriteFile(path+stamp.Unfinished, make([]byte, card.Size()+growth), 0o600)
	}
}

// Write replaces a file, for its owner's eyes only. A crash leaves the old one
// or the new.
func (f *Folder) Write(name string, data []byte) error {
	return stamp.WriteFile(f.dir.Name(), name, data)
}

// Overwrite replaces a file within the blocks that it has, and so as a rule works on a full
// disk. A crash may leave it torn, so its reader must be able to tell.
func (f *Folder) Overwrite(name string, data []byte) error {
	file, err := os.OpenFile(filepath.Join(f.dir.Name(), name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	old, err := file.Stat()
	if err != nil {
		return err
	}
	// The growth goes first, so that the file is as it was if there is no room for that.
	kept := min(old.Size(), int64(len(data)))
	if _, err := file.WriteAt(data[kept:], kept); err != nil {
		return errors.Join(err, file.Truncate(old.Size()))
	}
	if _, err := file.WriteAt(data[:kept], 0); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(data))); err != nil {
		return err
	}
	return file.Sync()
}
