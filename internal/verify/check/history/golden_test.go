package history

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A history is kept when a promise was broken, and may be checked again much later.
func TestFormatOfFiles(t *testing.T) {
	route := sample()
	route.Tries = route.Tries[2:4]
	golden.Format[*Route]{
		Encode: func(r *Route) []byte {
			_, data := save(t, r)
			return data
		},
		Decode: func(data []byte) (*Route, error) {
			path := filepath.Join(t.TempDir(), "history")
			if err := os.WriteFile(path, data, 0o600); err != nil {
				return nil, err
			}
			return load(path)
		},
	}.Reads(golden.Open(t, "files"), "a history", route)
}
