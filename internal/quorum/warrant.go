package quorum

import (
	"maps"
	"slices"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A Warrant lets the suspect records on one disk be witnesses in place of those on some shards that are
// silent or full. It comes from `mayfly trust-disks`, or from --trust-disks-after.
//
// A shard keeps its warrant in its own store, so a rejoin finds it with no catalog and no keeper.
type Warrant struct {
	// Boot is the one under which it holds. After a restart the disk may be another.
	Boot store.Boot `json:"boot,string"`
	// Without says, for each shard that may be done without, how far the disk is trusted in its place.
	Without map[int]Trust `json:"without"`
}

// Trust is the weight of a witness. Those of a quorum that has not been read whole must add up to Alone.
type Trust uint8

const (
	InPairs Trust = 1 // a write is lost only if two disks have gone back unseen
	Alone   Trust = 2 // one is enough for that, as in ordinary Raft
)

// Add returns w with a further warrant. One for another boot takes its place.
func (w Warrant) Add(more Warrant) Warrant {
	sum := Warrant{more.Boot, map[int]Trust{}}
	//guard:warrants-of-two-boots-do-not-add-up true
	if w.Boot == more.Boot {
		maps.Copy(sum.Without, w.Without)
	}
	for _, shard := range more.Shards() {
		sum.Without[shard] = max(sum.Without[shard], more.Without[shard])
	}
	return sum
}

// Has reports whether another warrant would add nothing to w.
func (w Warrant) Has(other Warrant) bool {
	return w.Boot == other.Boot && maps.Equal(w.Without, w.Add(other).Without)
}

// Shards lists those that the warrant does without.
func (w Warrant) Shards() []int { return slices.Sorted(maps.Keys(w.Without)) }

// InPlaceOf returns how far a disk that has a boot is trusted in place of all of some shards.
func (w Warrant) InPlaceOf(boot store.Boot, shards ...int) Trust {
	//guard:warrant-ends-with-its-boot false
	if w.Boot != boot {
		return 0
	}
	trust := Alone
	for _, shard := range shards {
		//guard:warrant-covers-only-shards-that-it-names w.Without[shard] => max(w.Without[shard], Alone)
		trust = min(trust, w.Without[shard])
	}
	return trust
}

const warrantVersion = 1

var warrantKey = []byte("trust")

// WarrantQuery asks a shard for its warrant.
func WarrantQuery(shard int) store.Query {
	return store.Key(store.CountPrefix+strconv.Itoa(shard), warrantKey)
}

// Item returns the warrant as a shard stores it, beside its count.
func (w Warrant) Item() store.Item {
	var b codec.Writer
	b.Fixed(uint64(w.Boot))
	b.Uint(uint64(len(w.Without)))
	for _, shard := range w.Shards() {
		b.Uint(uint64(shard))
		b.Byte(byte(w.Without[shard]))
	}
	return store.Item{Key: warrantKey, Value: codec.Seal(b, warrantVersion, warrantKey)}
}

// WarrantIn returns the warrant in the answer to a WarrantQuery. One that is missing or damaged allows nothing.
func WarrantIn(p store.Page) Warrant {
	if len(p.Items) == 0 {
		return Warrant{}
	}
	body, err := codec.Open(p.Items[0].Value, warrantVersion, warrantKey)
	r := codec.NewReader(body)
	w := Warrant{store.Boot(r.Fixed()), map[int]Trust{}}
	for range r.Count() {
		shard := int(r.Uint())
		w.Without[shard] = Trust(r.Byte())
	}
	if err != nil || r.Err() != nil {
		return Warrant{}
	}
	return w
}
