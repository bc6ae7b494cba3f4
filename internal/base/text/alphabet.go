package text

// An Alphabet is a set of bytes, for checks that every request passes.
type Alphabet [256]uint8

// AlphabetOf returns the bytes that has reports.
func AlphabetOf(has func(byte) bool) *Alphabet {
	a := new(Alphabet)
	for c := range a {
		if has(byte(c)) {
			a[c] = 1
		}
	}
	return a
}

// Spells reports whether s has no other bytes.
func (a *Alphabet) Spells(s string) bool {
	all := uint8(1)
	for ; len(s) >= 4; s = s[4:] {
		all &= a[s[0]] & a[s[1]] & a[s[2]] & a[s[3]]
	}
	for i := range len(s) {
		all &= a[s[i]]
	}
	return all == 1
}
