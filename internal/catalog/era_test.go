package catalog

import "testing"

// All happens in one millisecond, so the two routes' floors are the same.
func TestEachSetbackBeginsALaterEra(t *testing.T) {
	d, shards, _ := established(t, []string{"a", "b", "c"})
	client := clientWithCopies(d, shards)
	a, b, c := route{t, client, "a"}, route{t, client, "b"}, route{t, client, "c"}
	first := a.entry().ID
	accepted, other, reverted := a.succeed(0).Era, b.succeed(0).Era, a.succeed(first).Era
	if accepted == 0 || other <= accepted || reverted <= other || c.entry().Era != 0 {
		t.Errorf("the eras are %d, %d and %d, and an untouched route's is %d", accepted, other, reverted, c.entry().Era)
	}
}

func TestARestoreSetsEveryRouteBack(t *testing.T) {
	origin, shards, _ := established(t, []string{"a", "b"})
	d := refound(t, origin, shards)
	client := NewClient(d, Config{Cluster: d.cluster})
	a, b := route{t, client, "a"}, route{t, client, "b"}
	if a.entry().Era != foundingFloor || b.entry().Era != foundingFloor || a.succeed(0).Era <= foundingFloor {
		t.Errorf("after a restore and a loss the eras are %d and %d", a.entry().Era, b.entry().Era)
	}
}
