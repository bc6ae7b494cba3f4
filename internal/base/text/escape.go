package text

import (
	"fmt"
	"strings"
	"unicode"
)

// Escape returns s with a \u escape for each character that a terminal may act on, but for line ends and tabs.
// U+009B begins an escape sequence, for one, and U+202E turns the rest of a line around.
func Escape(s string) string {
	var escaped strings.Builder
	for _, r := range s {
		if r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			fmt.Fprintf(&escaped, `\u%04x`, r)
		} else {
			escaped.WriteRune(r)
		}
	}
	return escaped.String()
}
