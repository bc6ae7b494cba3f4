package text

import (
	"encoding/json"
	"fmt"
	"io"
	"unicode/utf8"
)

// NewJSONEncoder returns an encoder that escapes DEL and the C1 controls too. JSON
// allows them raw, but U+009B begins a terminal's escape sequence.
func NewJSONEncoder(w io.Writer) *json.Encoder { return json.NewEncoder(escaper{w}) }

// An escaper is given whole JSON values.
type escaper struct{ to io.Writer }

func (e escaper) Write(value []byte) (int, error) {
	escaped := make([]byte, 0, len(value))
	for _, r := range string(value) {
		if 0x7f <= r && r <= 0x9f {
			escaped = fmt.Appendf(escaped, `\u%04x`, r)
		} else {
			escaped = utf8.AppendRune(escaped, r)
		}
	}
	if _, err := e.to.Write(escaped); err != nil {
		return 0, err
	}
	return len(value), nil
}
