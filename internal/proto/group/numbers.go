package group

// Numbers is a set of them, with a bit for each.
type Numbers []byte

// Add puts a number into the set.
func (s *Numbers) Add(n Number) {
	if short := int(n/8) + 1 - len(*s); short > 0 {
		*s = append(*s, make([]byte, short)...)
	}
	(*s)[n/8] |= 1 << (n % 8)
}

// Has reports whether a number is in the set.
func (s Numbers) Has(n Number) bool { return int(n/8) < len(s) && s[n/8]&(1<<(n%8)) != 0 }

// Join adds all of another set.
func (s *Numbers) Join(other Numbers) {
	*s = append(*s, make([]byte, max(len(other)-len(*s), 0))...)
	for i, bits := range other {
		(*s)[i] |= bits
	}
}
