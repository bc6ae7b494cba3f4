package h2

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

// The library reads every block too. Some are damaged, which ends their connection.
func TestHeadersAreDecodedAsTheLibraryDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	names := []string{":path", ":method", "accept", "idempotency-key", "Upper", "", strings.Repeat("n", 200)}
	values := []string{"", "GET", "/", " spaced ", "\x00\xff", strings.Repeat("\xfe", 300), strings.Repeat("long", 1100)}
	taken, refused := 0, 0
	for range 2000 {
		var sent bytes.Buffer
		encoder, theirs, ours := hpack.NewEncoder(&sent), hpack.NewDecoder(tableSize, nil), decoder{most: tableSize}
		for whole := true; whole; {
			if sent.Reset(); rng.IntN(10) == 0 {
				encoder.SetMaxDynamicTableSize(rng.Uint32N(tableSize))
			}
			for range 1 + rng.IntN(8) {
				f := Field{Name: names[rng.IntN(len(names))], Value: fmt.Sprint(rng.IntN(100)), Sensitive: rng.IntN(3) == 0}
				if rng.IntN(2) == 0 {
					f.Value = values[rng.IntN(len(values))]
				}
				encoder.WriteField(f)
			}
			block := sent.Bytes()
			switch at := rng.IntN(len(block)); rng.IntN(20) {
			case 0:
				block = block[:at]
			case 1, 2:
				block[at] = byte(rng.Uint32())
			}
			var got, want []header
			wasEmpty := ours.size == 0
			whole = ours.decode(block, func(h *header) { got = append(got, *h) })
			fields, err := theirs.DecodeFull(block)
			for _, f := range fields {
				want = append(want, judge(f.Name, f.Value))
			}
			switch {
			case whole && err != nil && strings.Contains(err.Error(), "at the beginning"): // it takes only one of the two sizes that may come first
				whole = false
			case !whole && err == nil && (wasEmpty || ours.size == 0): // and it takes one anywhere, while its table is empty
			case whole != (err == nil) || whole && !slices.Equal(got, want):
				t.Fatalf("%x is %v (whole: %t), and to the library %v, %v", block, got, whole, want, err)
			case whole:
				taken++
			default:
				refused++
			}
		}
	}
	if taken < 10_000 || refused < 1000 {
		t.Errorf("only %d blocks were taken, and %d refused", taken, refused)
	}
}
