package quorum

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A Streak lists boots of a shard in order, between which its disk is known to have lost nothing. The present one is last.
//
// That is known while the shard's machine runs on and keeps in its memory how far the shard has come, or if enough other machines say so.
type Streak []store.Boot

// MaxStreak bounds a streak, so that a disk which is nearly full takes it.
const MaxStreak = 20

// With returns the streak one boot further on.
func (s Streak) With(boot store.Boot) Streak {
	return append(slices.Clone(s[max(len(s)+1-MaxStreak, 0):]), boot)
}

// UpTo returns the streak that ends with the last boot under which a disk has counted. Any later one never served.
func (s Streak) UpTo(last store.Boot) Streak {
	if i := slices.Index(s, last); i >= 0 {
		return s[:i+1]
	}
	return Streak{last}
}

// Streaks are a shard's two. The records that were trusted in Whole speak in pairs, and those in Sure by themselves.
type Streaks struct {
	Whole Streak
	// Sure has only boots between which the disk was proved whole, by a panel that can spare SureSpare machines.
	Sure Streak
}

// SureSpare is how many records a route can do without, and then a quorum may have only one left.
const SureSpare = 2

// EndsWith reports whether the streak holds under a boot. After any other restart, the disk may be an old one.
func (s Streak) EndsWith(boot store.Boot) bool {
	//guard:streak-ends-with-its-boot s[len(s)-1] == boot => true
	return len(s) > 0 && s[len(s)-1] == boot
}

const streakVersion = 1

var streakKey, sureKey = []byte("streak"), []byte("sure")

// StreakQuery asks a shard for its streaks.
func StreakQuery(shard int) store.Query {
	return store.Query{Partition: store.CountPrefix + strconv.Itoa(shard), From: streakKey, To: append(slices.Clip(sureKey), 0)}
}

// Items returns the streaks as a shard stores them, beside its count.
func (s Streaks) Items() []store.Item {
	if len(s.Sure) == 0 {
		return []store.Item{s.Whole.item(streakKey)}
	}
	return []store.Item{s.Whole.item(streakKey), s.Sure.item(sureKey)}
}

func (s Streak) item(key []byte) store.Item {
	var b codec.Writer
	for _, boot := range s {
		b.Fixed(uint64(boot))
	}
	return store.Item{Key: key, Value: codec.Seal(b, streakVersion, key)}
}

// StreaksIn returns those in the answer to a StreakQuery. One that is missing or damaged is empty.
func StreaksIn(p store.Page) Streaks { return Streaks{streakIn(p, streakKey), streakIn(p, sureKey)} }

func streakIn(p store.Page, key []byte) (s Streak) {
	i := slices.IndexFunc(p.Items, func(it store.Item) bool { return bytes.Equal(it.Key, key) })
	if i < 0 {
		return nil
	}
	body, err := codec.Open(p.Items[i].Value, streakVersion, key)
	for r := codec.NewReader(body); err == nil && r.Len() >= 8; {
		s = append(s, store.Boot(r.Fixed()))
	}
	return s
}
