package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// backUpEvery runs until the test ends.
func backUpEvery(t *testing.T, every, data, series string, out *os.File) *os.Process {
	cmd := exec.Command(program("mayfly"), "backup", "--data", data, series, "--every", every)
	cmd.Stdout, cmd.Stderr = out, out
	check(t, cmd.Start())
	t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait(); out.Close() })
	return cmd.Process
}

func TestBackupsNeedNobodyToWatchOverThem(t *testing.T) {
	t.Parallel()
	c := start(t, "--routes", "1")

	// Bug PR3.
	t.Run("the reader of their output stalls, and ends", func(t *testing.T) {
		series := filepath.Join(t.TempDir(), "series")
		reader, out, err := os.Pipe()
		check(t, err)
		check(t, out.SetWriteDeadline(time.Now().Add(time.Second)))
		out.Write(make([]byte, 4<<20)) // as much as the pipe takes
		service := backUpEvery(t, "1s", c.Dir, series, out)
		nextBackup(t, series)
		nextBackup(t, series)
		check(t, reader.Close())
		check(t, service.Signal(syscall.SIGHUP))
		nextBackup(t, series)
		nextBackup(t, series)
	})

	// Bug OP6.
	t.Run("the next is not due when damage is found", func(t *testing.T) {
		series, out := filepath.Join(t.TempDir(), "series"), must(os.Create(filepath.Join(t.TempDir(), "out")))
		succeeds(t, "Backed up", "backup", "--data", c.Dir, series, "--incremental")
		path := filepath.Join(series, must(backup.List(t.Context(), series))[0].Name, "store-1.dump.zst")
		check(t, os.Truncate(path, must(os.Stat(path)).Size()-9))
		backUpEvery(t, "1h", c.Dir, series, out)
		eventually(t, "the damage is named, and the latest backup is whole", func() bool {
			all := must(backup.List(t.Context(), series))
			_, err := backup.Check(t.Context(), filepath.Join(series, all[len(all)-1].Name))
			return err == nil && bytes.Contains(must(os.ReadFile(out.Name())), []byte(path))
		})
	})
}

// Bugs OP3 and PR2.
func TestABackupFindsAClusterThatStartedOnAFullDisk(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	c := start(t, "--routes", "1")
	c.Kill()
	card := filepath.Join(c.Dir, datadir.CardFile)
	room := card + stamp.Unfinished
	os.Remove(room)
	check(t, os.Symlink("/dev/full", room))
	check(t, c.Restart(deadline(t)))
	c.says("until there is room")
	check(t, os.Remove(room))
	eventually(t, "a backup can be taken, and there is room for the next card", func() bool {
		_, err := command(t, nil, "backup", "--data", c.Dir, t.TempDir())
		kept, _ := os.ReadFile(room)
		return err == nil && len(kept) > len(must(os.ReadFile(card)))
	})
}
