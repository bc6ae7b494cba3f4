package state

const (
	indexesPerMillisecond = 1024
	// A number below firstTime is no time, but a term that elections have counted up to. It is in 1972.
	firstTime = 1 << 36
	// lastTime, in 2213, keeps indexes well below 2^53, beyond which not every reader of JSON is exact.
	lastTime = 7 << 40
)

// Floor returns an index above any that was given out before a time in Unix milliseconds, or 0 if it is no time.
func Floor(time uint64) uint64 {
	if time < firstTime {
		return 0
	}
	return min(time, lastTime) * indexesPerMillisecond
}

// HasLeapt reports whether an index is from after a leap to a Floor.
func HasLeapt(index uint64) bool { return index >= Floor(firstTime) }

// Leap returns the index that an entry with no commands takes in place of the next, or 0. It stands where
// the digest would. So a program from before leaps refuses the entry, and does not give out other indexes.
func (b Batch) Leap() uint64 {
	if len(b.Commands) > 0 {
		return 0
	}
	return b.Digest
}
