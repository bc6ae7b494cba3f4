package quorum

import (
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A Streak lists boots of a shard in order, between which its disk is known to have lost nothing. The present one is last.
//
// That is known only while the shard's machine runs on, and keeps in its memory how far the shard has come.
type Streak []store.Boot

// MaxStreak bounds a streak, so that a disk which is nearly full takes it.
const MaxStreak = 20

// With returns the streak one boot further on.
func (s Streak) With(boot store.Boot) Streak {
	return append(slices.Clone(s[max(len(s)+1-MaxStreak, 0):]), boot)
}

// EndsWith reports whether the streak holds under a boot. After any other restart, the disk may be an old one.
func (s Streak) EndsWith(boot store.Boot) bool {
	//guard:streak-ends-with-its-boot s[len(s)-1] == boot => true
	return len(s) > 0 && s[len(s)-1] == boot
}

const streakVersion = 1

var streakKey = []byte("streak")

// StreakQuery asks a shard for its streak.
func StreakQuery(shard int) store.Query {
	return store.Key(store.CountPrefix+strconv.Itoa(shard), streakKey)
}

// Item returns the streak as a shard stores it, beside its count.
func (s Streak) Item() store.Item {
	var b codec.Writer
	for _, boot := range s {
		b.Fixed(uint64(boot))
	}
	return store.Item{Key: streakKey, Value: codec.Seal(b, streakVersion, streakKey)}
}

// StreakIn returns the streak in the answer to a StreakQuery. One that is missing or damaged is empty.
func StreakIn(p store.Page) (s Streak) {
	if len(p.Items) == 0 {
		return nil
	}
	body, err := codec.Open(p.Items[0].Value, streakVersion, streakKey)
	for r := codec.NewReader(body); err == nil && r.Len() >= 8; {
		s = append(s, store.Boot(r.Fixed()))
	}
	return s
}
