package vmclock

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyANewGenerationIsAResumption(t *testing.T) {
	sound := [4096]byte{0: 'V', 'C', 'L', 'K', 5: 0x10, 8: 1, 25: 0x03, 104: 7}
	older, unknown := sound, sound
	older[25], unknown[8] = 0, 2
	for name, c := range map[string]struct {
		page    []byte
		changes int64
		want    bool
	}{
		"a snapshot":           {sound[:], 104, true},
		"a live migration":     {sound[:], 16, false},
		"an update of a clock": {sound[:], 12, false},
		"no generation":        {older[:], 104, false},
		"another version":      {unknown[:], 104, false},
		"a short page":         {sound[:104], 104, false},
	} {
		path := filepath.Join(t.TempDir(), "vmclock")
		t.Setenv(EnvDevice, path)
		if page, err := Open(); page.Resumed() || err != nil {
			t.Fatal("with no device:", err)
		}
		device, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		defer device.Close()
		device.Write(c.page)
		page, err := Open()
		if page.Resumed() || err != nil {
			t.Fatalf("%s, at first: %v", name, err)
		}
		if device.WriteAt([]byte{8}, c.changes); page.Resumed() != c.want {
			t.Errorf("%s: resumed is %v", name, !c.want)
		}
	}
}
