package h2

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/textproto"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/net/http/httpguts"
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
				want = append(want, named(f.Name).with(f.Value))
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

// Bug QO2. Each use of a name in the table copied and checked all of it.
func TestALongNameInTheTableIsNotWorkedOnAgain(t *testing.T) {
	var sent bytes.Buffer
	hpack.NewEncoder(&sent).WriteField(Field{Name: strings.Repeat("n", 4000)})
	d := decoder{most: tableSize}
	d.decode(sent.Bytes(), func(*header) {})
	d.table[0].wellNamed = false // which a second look would mend
	name := unsafe.StringData(d.table[0].Name)
	taken := 0
	d.decode([]byte{0x7e, 0, 0x0f, 47, 0, 0x1f, 47, 0}, func(h *header) { // with each kind of literal
		if taken++; h.valid || unsafe.StringData(h.Name) != name {
			t.Errorf("use %d has copied the name, or checked it again: %t", taken, h.valid)
		}
	})
	if taken != 3 {
		t.Errorf("%d headers were taken", taken)
	}
}

// FuzzDecoder gives a connection's blocks to the library too, and judges each header by net/http's rules.
func FuzzDecoder(f *testing.F) {
	for _, blocks := range [][3]string{ // RFC 7541, C.3 and C.4, and then two sizes
		{"828684410f7777772e6578616d706c652e636f6d", "828684be58086e6f2d6361636865", "828785bf400a637573746f6d2d6b65790c637573746f6d2d76616c7565"},
		{"828684418cf1e3c2e5f23a6ba0ab90f4ff", "828684be5886a8eb10649cbf", "828785bf408825a849e95ba97d7f8925a849e95bb8e8b4bf"},
		{"4002746508747261696c657273", "3f213f457e0120be", "20be"},
	} {
		var seed [3][]byte
		for i, block := range blocks {
			seed[i], _ = hex.DecodeString(block)
		}
		f.Add(seed[0], seed[1], seed[2])
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		theirs, ours := hpack.NewDecoder(tableSize, nil), decoder{most: tableSize}
		for _, block := range [][]byte{first, second, third} {
			var got []header
			whole := ours.decode(block, func(h *header) { got = append(got, *h) })
			want, err := theirs.DecodeFull(block)
			if whole != (err == nil) && !differOnSizes(block, whole, err) {
				t.Fatalf("%x is whole: %t, and to the library %v", block, whole, err)
			}
			if !whole || err != nil {
				return
			}
			if !slices.EqualFunc(got, want, isJudged) || ours.size > ours.most || ours.most > tableSize {
				t.Fatalf("%x is %v, and to the library %v. The table has %d of %d", block, got, want, ours.size, ours.most)
			}
		}
	})
}

// differOnSizes reports whether the library errs about a table's size. RFC 7541, 4.2, allows several first, and none later.
func differOnSizes(block []byte, whole bool, err error) bool {
	if whole {
		return strings.Contains(err.Error(), "at the beginning") && block[0]&0xe0 == 0x20
	}
	// A size must then follow some whole fields. Filler stands in for the table that those refer to.
	for len(block) > 0 && block[0]&0xe0 == 0x20 {
		_, size := binary.Uvarint(block[1:])
		if block[0] != 0x3f {
			size = 0
		}
		block = block[1+size:]
	}
	for i, kind := range block {
		if kind&0xe0 != 0x20 {
			continue
		}
		if fields, err := withFiller().DecodeFull(block[:i]); err == nil && len(fields) > 0 {
			return true
		}
	}
	return false
}

func withFiller() *hpack.Decoder {
	d := hpack.NewDecoder(tableSize, nil)
	d.DecodeFull(bytes.Repeat([]byte{0x40, 0, 0}, tableSize/entryOverhead))
	return d
}

func isJudged(h header, f Field) bool {
	value, valid := f.Value, httpguts.ValidHeaderFieldValue(f.Value)
	if !f.IsPseudo() {
		value = textproto.TrimString(value)
		valid = valid && httpguts.ValidHeaderFieldName(f.Name) && f.Name == strings.ToLower(f.Name) &&
			!slices.Contains([]string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}, f.Name)
	}
	if f.Name == "te" {
		valid = value == "trailers"
	}
	return h.Name == f.Name && h.Value == value && h.valid == valid && h.size == len(f.Name)+len(f.Value)
}
