package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAVeilIsRenewedWhenItsProgramIsReplacedInAHiddenFolder(t *testing.T) {
	program := filepath.Join(t.TempDir(), "worker")
	install := func() {
		if err := errors.Join(os.WriteFile(program+".new", nil, 0o700), os.Rename(program+".new", program)); err != nil {
			t.Fatal(err)
		}
	}
	install()
	veil := NewVeil(program, []string{filepath.Dir(program)})
	install()
	// Other tests change the folders above, which would renew any veil.
	veil.given, veil.hidden, veil.ways = nil, nil, nil
	veil, changed := veil.Renewed()
	if !changed {
		t.Error("the veil still allows only the old file")
	}
	if _, changed := veil.Renewed(); changed {
		t.Error("the veil is renewed though nothing has changed")
	}
}

func TestAVeilHoldsNoLargeFileThatMayBeDeletedToMakeRoom(t *testing.T) {
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	small, large := filepath.Join(dir, "hosts"), filepath.Join(dir, "ballast")
	if err := errors.Join(os.WriteFile(small, nil, 0o600), os.WriteFile(large, nil, 0o600), os.Truncate(large, 100<<20)); err != nil {
		t.Fatal(err)
	}
	shown := NewVeil("", []string{filepath.Join(dir, "data")}).shown()
	if !slices.Contains(shown, small) || slices.Contains(shown, large) {
		t.Errorf("it has a rule for the small file: %v, and for the large one: %v", slices.Contains(shown, small), slices.Contains(shown, large))
	}
}
