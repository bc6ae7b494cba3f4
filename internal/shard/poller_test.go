package shard

import (
	"slices"
	"testing"
	"time"
)

// A wake-up that is lost shows as a test that hangs.
func TestARestEndsWithWhateverHasArrived(t *testing.T) {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	pair, err := socketPair()
	if err != nil {
		t.Fatal(err)
	}
	b := bell(pair)
	defer b.close()
	if err := p.watch(b.fd()); err != nil {
		t.Fatal(err)
	}
	for i := range 600 {
		if i%100 < 3 {
			if ready, err := p.rest(time.Millisecond); len(ready) > 0 || err != nil {
				t.Fatalf("with nothing to read, it found %v, %v", ready, err)
			}
		}
		switch i % 3 {
		case 0:
			b.ring()
		case 1:
			go b.ring()
		case 2: // one that the loop takes while it is awake
			b.ring()
			b.hush()
			go b.ring()
		}
		for ready := []int(nil); !slices.Contains(ready, b.fd()); {
			if ready, err = p.rest(time.Hour); err != nil {
				t.Fatal(err)
			}
		}
		b.hush()
	}
}
