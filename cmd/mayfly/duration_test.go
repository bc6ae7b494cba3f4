package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"

	"github.com/ferrybook/mayfly/internal/daemon"
)

func TestAClusterFileAsWindowsSavesIt(t *testing.T) {
	const typed = "[settings]\r\nlog-retention = \"1w2d\"\r\nroutes = \" 3 \"\r\nnats = \"n1:4222, n2:4222\"\r\n[[machines]]\r\nhosts = [\"m1\"]\r\nshards = 5\r\n"
	saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(typed))
	var s daemon.Settings
	var cmd cobra.Command
	s.Bind(cmd.Flags())
	readAsTyped(&cmd)
	s.Data, s.File = t.TempDir(), filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(s.File, saved, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := s.Complete(cmd.Flags()); err != nil {
		t.Fatal(err)
	}
	if s.Retention != 9*24*time.Hour || s.Routes != 3 || s.NATS[1] != "n2:4222" {
		t.Errorf("got %v, %d routes and %q", s.Retention, s.Routes, s.NATS)
	}
}
