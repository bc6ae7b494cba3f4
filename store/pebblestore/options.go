package pebblestore

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// options suit two kinds of item: a flood of small log values that are soon
// deleted, and pieces of tables that are large, written once and kept for long.
func options(fs vfs.FS, lock *pebble.Lock) *pebble.Options {
	o := &pebble.Options{
		FS:                 fs,
		Lock:               lock,
		Logger:             logger{},
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          112 << 20, // memtables count against it
		MemTableSize:       32 << 20,
		// A stalled write is a stalled booking, so run far ahead of compaction
		// before stopping.
		MemTableStopWritesThreshold: 8,
		// Most log values are deleted within a minute. A compaction that waits
		// finds them dead, and one into a large base level has nothing below it.
		L0CompactionThreshold:      32,
		LBaseMaxBytes:              2 << 30,
		L0StopWritesThreshold:      200,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	o.Levels[0].BlockSize = 32 << 10 // for every level; each block costs its writer a wake-up
	// Neighbouring log values repeat each other, and a disk's bandwidth runs out
	// before the cores do.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Pieces of tables go to blob files, so that compacting the log values that
	// lie between them does not rewrite them.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           2 << 10,
			MaxBlobReferenceDepth: 1000,
			RewriteMinimumAge:     5 * time.Minute,
			TargetGarbageRatio:    0.5,
		}
	}
	return o
}

type logger struct{}

func (logger) Infof(string, ...any) {}

func (logger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble would carry on as if it had succeeded.
func (logger) Fatalf(format string, args ...any) {
	panic("pebble: " + fmt.Sprintf(format, args...))
}

// OpenTuned is Open with other options, for the trial of engines.
func OpenTuned(dir string, change func(*pebble.Options)) (*Store, error) {
	return open(dir, vfs.Default, change)
}
