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

// TimeAbove returns the first time whose Floor is above an index that has leapt.
func TimeAbove(index uint64) uint64 { return index/indexesPerMillisecond + 1 }

// IsTime reports whether a term is a time that a later one can pass, and so may date an event.
func IsTime(term uint64) bool { return term >= firstTime && term < lastTime }

// Date returns the time to give an event, by a clock and the times of the earlier events that are known.
//
// A clock that is behind one of those does not say how long ago that was. The event is then dated
// far enough after it for over 10^12 indexes. The clock still moves the date, so that two events which know
// only of the same earlier one, such as two restores of a backup, do not begin at the same index.
//
// Whatever the clock says, the date is a time, and leaves room for hundreds of later ones.
func Date(now int64, earlier ...uint64) uint64 {
	const (
		skew   = 10_000 // within which the clock is taken to be right, and the last event to have only just been
		stride = 1 << 30
		late   = lastTime - 1024*stride
	)
	date, last := uint64(max(now, 0)), uint64(firstTime)
	//guard:clock-in-far-future-leaves-room-for-later-dates false
	if date >= late {
		date = late + date%stride
	}
	for _, t := range earlier {
		if IsTime(t) {
			last = max(last, t)
		}
	}
	switch {
	//guard:accepted-loss-is-dated-after-events-before-it true
	//guard:restore-is-dated-after-events-that-its-backup-shows true
	case date >= last:
		return date
	case date+skew >= last:
		return last + 1000
	}
	return last + stride + date%stride
}

// Reached returns a time to date an event after, for a group that had come to an index at a logged time. It
// is later than now if the clock is behind that, or if the index is ahead of its time, since an earlier event was
// put ahead: it may have gone on rising ever since. An index that has not leapt needs no such time.
func Reached(index uint64, at, now int64) uint64 {
	if !HasLeapt(index) {
		return 0
	}
	reached := max(index/indexesPerMillisecond+uint64(max(now-at, 0)), uint64(max(at, 0)))
	if !IsTime(reached) {
		return 0
	}
	return reached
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
