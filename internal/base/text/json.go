package text

import (
	"encoding/json"
	"io"
)

// NewJSONEncoder returns an encoder that escapes all that [Escape] does, some of which JSON allows raw.
func NewJSONEncoder(w io.Writer) *json.Encoder { return json.NewEncoder(escaper{w}) }

// An escaper is given whole JSON values.
type escaper struct{ to io.Writer }

func (e escaper) Write(value []byte) (int, error) {
	if _, err := io.WriteString(e.to, Escape(string(value))); err != nil {
		return 0, err
	}
	return len(value), nil
}
