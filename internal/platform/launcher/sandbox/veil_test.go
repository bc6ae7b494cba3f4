package sandbox

import (
	"errors"
	"os"
	"path/filepath"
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
