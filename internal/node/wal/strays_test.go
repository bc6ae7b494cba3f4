package wal

import "testing"

// Bug PR7.
func TestOneAbandonmentEndsAnyDamageToAKey(t *testing.T) {
	for bit := range 8 * keyLen {
		d := &shortPages{disk: &disk{items: map[string][]byte{}}, incarnation: 2}
		r := newRig(t, d.disk, 1)
		for range 2 {
			r.turn(func() { r.Append(r.Head().Last+1, Entry{Term: 1, Data: []byte("x")}) })
			r.settle()
		}
		newest := d.list()[1]
		delete(d.items, string(newest.Key))
		if newest.Key[bit/8] ^= 1 << (bit % 8); string(newest.Key) < string(id{1, 1}.key()) {
			continue // it only makes the record older
		}
		d.items[string(newest.Key)] = newest.Value

		a := *r.access
		a.Shards, a.Claim.Incarnation, d.flight = d, d.incarnation, nil
		r.turn(func() {
			Load(&a, 1, func(loaded Record, err error) {
				if err == nil {
					t.Fatalf("with bit %d flipped, the record passes for whole", bit)
				}
				r.Log = Open(&a, loaded, func() {})
				r.Abandon()
			})
		})
		for ; len(d.answers) > 0; d.answers = d.answers[1:] {
			r.turn(d.answers[0])
		}
		if len(d.flight) != 1 {
			t.Fatalf("the abandonment takes %d writes, and a worker may die between them", len(d.flight))
		}
		r.settle()
		if got, err := Assemble(partition, d.list()); err != nil || !got.Abandoned() {
			t.Fatalf("with bit %d flipped, the record is still spoilt: %v", bit, err)
		}
	}
}
