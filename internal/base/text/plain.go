package text

import (
	"encoding/binary"
	"unsafe"
)

// NeedsNoEscape reports whether s is ASCII that stands for itself between the quotes of a JSON string. It takes eight bytes at a time.
func NeedsNoEscape(s string) bool {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	b := unsafe.Slice(unsafe.StringData(s), len(s))
	for ; len(b) >= 8; b = b[8:] {
		// Only a byte that is too high, too low or one of the two marks sets a top bit, or borrows from its neighbour.
		w := binary.LittleEndian.Uint64(b)
		if (w|(w-' '*ones)|((w^'"'*ones)-ones)|((w^'\\'*ones)-ones))&tops != 0 {
			return false
		}
	}
	for _, c := range b {
		if c < ' ' || c >= 0x80 || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}
