package diskstore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

func putValue(key, value string) store.Batch {
	return store.Batch{Puts: []store.Item{{Key: []byte(key), Value: []byte(value)}}}
}

func TestACopyIsNotLogged(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim := mustClaim(t, s, "p")
	check(t, s.Write(t.Context(), claim, putValue("a", "first")))
	check(t, s.Write(t.Context(), claim, putValue("b", "second")))
	logged := s.log.offset

	check(t, s.Write(t.Context(), claim, putValue("a", "first")))
	if s.log.offset != logged {
		t.Errorf("the copy took %d bytes of log", s.log.offset-logged)
	}

	_, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	check(t, err)
	err = s.Write(t.Context(), claim, putValue("a", "first"))
	if !errors.Is(err, store.ErrFenced) {
		t.Errorf("a zombie's copy got %v", err)
	}
}

// With so few keys and values, most writes repeat a recent one, and few of those are copies.
func TestOnlyACopyIsTakenForOne(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim, dice := mustClaim(t, s, "p"), rand.New(rand.NewPCG(1, 1))
	want := map[string]string{}
	for range 1000 {
		changes := make([]change, 1+dice.IntN(3))
		for i := range changes {
			key, value := string(rune('a'+dice.IntN(3))), string(rune('x'+dice.IntN(2)))
			batch := putValue(key, value)
			want[key] = value
			switch dice.IntN(6) {
			case 0:
				batch = store.Batch{Deletes: [][]byte{[]byte(key)}}
				delete(want, key)
			case 1:
				batch.Puts = append(batch.Puts, putValue("d", value).Puts...)
				want["d"] = value
			}
			changes[i] = change{claim: claim, batch: batch}
		}
		_, err := s.commit(changes)
		check(t, err)

		page, err := s.Read(t.Context(), store.Query{Partition: "p"})
		check(t, err)
		same := len(page.Items) == len(want)
		for _, it := range page.Items {
			same = same && want[string(it.Key)] == string(it.Value)
		}
		if !same {
			t.Fatalf("the store has %q, want %q", page.Items, want)
		}
	}
}

func TestACopyMendsALostValue(t *testing.T) {
	s := mustOpen(t, newDisk())
	defer s.Close()
	claim := mustClaim(t, s, "p")
	check(t, s.Write(t.Context(), claim, putValue("a", "first")))
	_, at := s.partitions["p"].index.last()
	s.lost["p"] = map[string]location{"a": at}

	check(t, s.Write(t.Context(), claim, putValue("a", "first")))

	if lost := s.Usage().LostValues; lost != 0 {
		t.Errorf("%d values are still lost", lost)
	}
}
