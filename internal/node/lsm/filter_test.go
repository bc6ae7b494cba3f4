package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func randomHashes(n int) []uint64 {
	dice := rand.New(rand.NewPCG(1, uint64(n)))
	hashes := make([]uint64, n)
	for i := range hashes {
		hashes[i] = dice.Uint64()
	}
	return hashes
}

func TestAFilterComesOutAtEverySizeAndWithEqualHashes(t *testing.T) {
	for n := 1; n < 50_000; n += 1 + n/20 {
		hashes := randomHashes(n)
		if n%3 == 0 {
			hashes[1] = hashes[0]
		}
		f := newFilter(append([]uint64(nil), hashes...))
		if len(f.cells) == 0 || n > 10_000 && len(f.cells) > n*14/10 {
			t.Fatalf("%d keys took %d cells", n, len(f.cells))
		}
		for _, hash := range hashes {
			if !f.mayHold(hash) {
				t.Fatalf("a filter of %d keys denies one of them", n)
			}
		}
	}
}

func BenchmarkFilter(b *testing.B) {
	for _, n := range []int{500, 5000, 20_000} {
		hashes, others := randomHashes(n), randomHashes(4096)
		b.Run(fmt.Sprint("build/", n), func(b *testing.B) {
			for b.Loop() {
				newFilter(hashes)
			}
		})
		b.Run(fmt.Sprint("lookup/", n), func(b *testing.B) {
			f := newFilter(hashes)
			for i := 0; b.Loop(); i++ {
				f.mayHold(others[i%4096])
			}
		})
	}
}
