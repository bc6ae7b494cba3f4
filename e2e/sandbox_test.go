package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/platform/launcher/sandbox"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func TestAWorkerCanReadNoSecret(t *testing.T) {
	t.Parallel()
	if !sandbox.Go(sandbox.Veil{}, func() {}).Landlock {
		t.Skip("this kernel has no Landlock")
	}
	dir := t.TempDir()
	replace := func(name, text string) string {
		check(t, os.WriteFile(filepath.Join(dir, "new"), []byte(text), 0o700))
		check(t, os.Rename(filepath.Join(dir, "new"), filepath.Join(dir, name)))
		return filepath.Join(dir, name)
	}
	// The program, its own file, the token's and the data folder lie side by side.
	install := func(edition int) (worker, token string) {
		token = replace("token", fmt.Sprint("sesame-", edition))
		replace("own", "")
		syscall.ForkLock.Lock() // or another test's child might hold the script open for writing
		defer syscall.ForkLock.Unlock()
		return replace("worker", fmt.Sprintf(`#!/bin/sh
[ $# = 0 ] && for f in token link data/secret data/cluster.json .pgpass aws-keys own; do text=$(cat %s/$f 2>&1) && echo "has read $f, in edition %d" >&2; done
exec %s "$@"`, dir, edition, program("mayfly-worker"))), token
	}
	worker, token := install(1)
	check(t, os.Symlink(token, filepath.Join(dir, "link")))
	replace(".pgpass", "")
	env := []string{"MAYFLY_TOKEN_FILE=" + filepath.Join(dir, "link"), "HOME=" + dir, "AWS_SHARED_CREDENTIALS_FILE=" + replace("aws-keys", "")}
	c := beginIn(t, filepath.Join(dir, "data"), spawn.Options{Flags: []string{"--routes", "1", "--worker", worker}, Env: env})
	check(t, c.WaitReady(deadline(t)))
	install(2)
	c.signal(c.processes(admin.KindWorker)[0], syscall.SIGKILL)
	eventually(t, "a new program runs, and reads its new file", func() bool { return strings.Contains(c.Output(), "has read own, in edition 2") })
	for _, file := range []string{"token", "link", "data/", ".pgpass", "aws-keys"} {
		if strings.Contains(c.Output(), "has read "+file) {
			t.Errorf("a worker has read %s", file)
		}
	}
}
