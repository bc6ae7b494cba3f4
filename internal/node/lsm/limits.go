package lsm

import "time"

const (
	maxLevels = 12
	// bundleFrom is above the 150,000 at which earlier versions trimmed, and they can read
	// no bundle. That leaves an upgrade half an hour on the busiest route, before the first is written.
	bundleFrom = 160_000
	// A new leader applies the log after the snapshot again, and must fetch every
	// block that it read. A log that has read so many is flushed without a pause, and at once if one command has.
	replayBlocks = 64
	// replayBytes is how much it may have read, however short it is.
	replayBytes = 32 << 20
	// replayCommands is how many commands it may hold, however short they are.
	replayCommands = 4096

	// maxAwaited is how many bytes one call may have on their way, give or take a fetch.
	maxAwaited = 8 << 20
	// maxUnread is how many it may keep and not read, before it makes an excerpt: see Hold.
	maxUnread = 2 * maxAwaited
	// maxDead is how many bytes of deleted rows on end a scan passes before it cuts them.
	maxDead = 1 << 20

	// tableKeys is the keys at which a table ends, so that its filter takes under a
	// millisecond to build, and no more to fetch than two blocks.
	tableKeys = 10_000

	// A flush is due when the changes in memory are this many times the size of
	// the log that would make one due. Ferrybook's stay below that.
	amplification = 8
	// maxUnflushed bounds the bytes of changes in memory, give or take one entry.
	maxUnflushed = 12 << 20
	// maxStale bounds how long a command waits for a flush. A volume goes when its
	// last command is due to, so this is also by how much its first may outlast the retention.
	maxStale = time.Hour
)

// limits are the sizes and times that shape a snapshot. None bears on safety.
type limits struct {
	scale   int
	block   int           // plain bytes at which a block ends
	table   int           // plain bytes at which a table ends
	part    int           // plain bytes in one part of a manifest
	listed  int           // bytes of manifest, for tables of state, at which the tree is outgrown
	volumes int           // entries in the list of the history, beyond which they are bundled
	series  int           // volumes in a bundle, at most
	fanIn   int           // runs of one level that make a merge due
	flush   int           // bytes of log that make a flush due
	pause   time.Duration // between flushes, unless the log has grown a lot
	grace   time.Duration // that peers have to read a table that nothing needs
}

func scaled(scale int) limits {
	if scale <= 1 {
		return limits{
			scale: 1, block: 16 << 10, table: 1 << 20, part: 1 << 20, listed: 8 << 20, volumes: bundleFrom, series: 1024,
			fanIn: 8, flush: 64 << 10, pause: 15 * time.Second, grace: 10 * time.Second,
		}
	}
	block := max(32<<10/scale, 1)
	return limits{
		scale: scale, block: block, table: 4 * block, part: max(4*block, 512), listed: 256 << 10, volumes: bundleFrom, series: 4,
		fanIn: 3, flush: 2 * block, grace: max(10*time.Second/time.Duration(scale), 500*time.Millisecond),
	}
}

// graceWithin returns the grace period for a worker with so long to live. It must list its partition,
// wait the period out and delete, or its successor starts on the same garbage afresh.
func (l limits) graceWithin(life time.Duration) time.Duration {
	const steps = 8 * time.Second // each waits for a tick, and the handover begins early
	//guard:erasure-grace-fits-workers-life l.grace
	return min(l.grace, max(life-steps, 0)/4)
}

// ofHistory returns the limits for a volume. Its blocks are shorter, since most reads
// of one are for a single note, and the rest of it is not wanted again.
func (l limits) ofHistory() limits {
	l.block, l.table = max(l.block/2, 1), max(l.table/2, 1)
	return l
}

// promotion returns the size from which the output of a merge of that level
// belongs to the next. A smaller one is cheap to merge again where it is.
func (l limits) promotion(level int) int {
	size := 2 * l.flush
	for range level {
		size *= l.fanIn
	}
	return size
}
