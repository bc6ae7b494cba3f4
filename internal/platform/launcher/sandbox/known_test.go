package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A worker keeps its rules for life, and each holds its file, however large that grows.
func TestAVeilHoldsNoFileThatMayGrow(t *testing.T) {
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	log := filepath.Join(dir, "log")
	err := os.WriteFile(log, nil, 0o600)
	if slices.Contains(NewVeil("", []string{filepath.Join(dir, "data")}).shown(), log) {
		err = errors.New("a rule holds the log")
	}
	knownissue.Expect(t, "K155", "a rule holds", err)
}
