package quorum

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

func TestANewBootsWarrantKeepsNothingOfTheLast(t *testing.T) {
	sum := Warrant{1, map[int]Trust{3: Alone}}.Add(Warrant{2, map[int]Trust{4: InPairs}})
	if sum.InPlaceOf(2, 3) != 0 {
		t.Error("an operator's word has outlasted a restart")
	}
	sum = sum.Add(Warrant{2, map[int]Trust{3: Alone}}).Add(Warrant{2, map[int]Trust{3: InPairs}})
	if sum.InPlaceOf(2, 3) != Alone || sum.InPlaceOf(2, 3, 4) != InPairs {
		t.Errorf("the warrants of one boot add up to %v", sum)
	}
}

func TestADamagedWarrantAllowsNothing(t *testing.T) {
	it := Warrant{1, map[int]Trust{3: Alone}}.Item()
	for i := range it.Value {
		it.Value[i] ^= 1
		if w := WarrantIn(store.Page{Items: []store.Item{it}}); w.Boot != 0 {
			t.Errorf("with byte %d damaged it is %v", i, w)
		}
		it.Value[i] ^= 1
	}
}

func TestFormatOfWarrants(t *testing.T) {
	g, q := golden.Open(t, "warrants"), WarrantQuery(3)
	g.Pin("where shard 3 keeps its own", golden.Table{{q.Partition, string(q.From)}}.Bytes())
	golden.Format[Warrant]{
		Encode: func(w Warrant) []byte { return w.Item().Value },
		Decode: func(sample []byte) (Warrant, error) {
			return WarrantIn(store.Page{Items: []store.Item{{Value: sample}}}), nil
		},
	}.Pin(g, "a warrant", Warrant{1 << 63, map[int]Trust{4: InPairs, 300: Alone}})
}

func TestFormatOfStreaks(t *testing.T) {
	g, q := golden.Open(t, "streaks"), StreakQuery(3)
	g.Pin("where shard 3 keeps its own", golden.Table{{q.Partition, string(q.From)}}.Bytes())
	for name, key := range map[string][]byte{"a streak": streakKey, "a sure one": sureKey} {
		golden.Format[Streak]{
			Encode: func(s Streak) []byte { return s.item(key).Value },
			Decode: func(sample []byte) (Streak, error) {
				return streakIn(store.Page{Items: []store.Item{{Key: key, Value: sample}}}, key), nil
			},
		}.Pin(g, name, Streak{1 << 63, 7})
	}
}
