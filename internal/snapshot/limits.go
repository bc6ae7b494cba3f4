package snapshot

import "time"

const (
	maxLevels = 12
	// maxVolumes keeps a manifest within one store call. A history that needs
	// more volumes, some 100 GB, is trimmed before its time.
	maxVolumes = 150_000
	// A new leader applies the log after the snapshot again, and must fetch every
	// block that it read. A log that has read so many is flushed without a pause.
	replayBlocks = 64
)

// limits are the sizes and times that shape a snapshot. None bears on safety.
type limits struct {
	scale int
	block int           // plain bytes at which a block ends
	table int           // plain bytes at which a table ends
	fanIn int           // runs of one level that make a merge due
	flush int           // bytes of log that make a flush due
	pause time.Duration // between flushes, unless the log has grown a lot
	grace time.Duration // that peers have to read a table that nothing needs
}

func scaled(scale int) limits {
	if scale <= 1 {
		return limits{1, 32 << 10, 1 << 20, 8, 64 << 10, 15 * time.Second, 10 * time.Second}
	}
	block := max(32<<10/scale, 1)
	grace := max(10*time.Second/time.Duration(scale), 500*time.Millisecond)
	return limits{scale, block, 4 * block, 3, 2 * block, 0, grace}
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
