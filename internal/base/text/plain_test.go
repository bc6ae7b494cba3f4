package text

import (
	"bytes"
	"testing"
)

func TestEveryByteInEveryPlaceIsJudgedAsByItself(t *testing.T) {
	plain := func(c int) bool { return ' ' <= c && c < 0x80 && c != '"' && c != '\\' }
	for place := range 18 {
		for c := range 256 {
			for next := range 256 {
				b := bytes.Repeat([]byte("a"), 19)
				b[place], b[place+1] = byte(c), byte(next)
				if got := NeedsNoEscape(string(b)); got != (plain(c) && plain(next)) {
					t.Fatalf("%q: %v", b, got)
				}
			}
		}
	}
}
