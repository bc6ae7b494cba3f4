package codec

import (
	"encoding/binary"
	"testing"
)

func FuzzUintAgreesWithTheLibrary(f *testing.F) {
	for shift := range 64 {
		for _, v := range []uint64{1 << shift, 1<<shift - 1, 0xa5c396e17b2d48f0 >> shift} {
			number := binary.AppendUvarint(nil, v)
			f.Add(number)
			f.Add(number[:len(number)-1])
			f.Add(append(number, "\xff\x00\xff\x7f\x80\x01\xff\xff"...))
		}
	}
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02"))
	f.Fuzz(func(t *testing.T, input []byte) {
		want, size := binary.Uvarint(input)
		r := NewReader(input)
		got := r.Uint()
		if got != want || (r.Err() == nil) != (size > 0) || size > 0 && r.Len() != len(input)-size {
			t.Errorf("%x was read as %d, leaving %d bytes and %v", input, got, r.Len(), r.Err())
		}
	})
}
