package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestALauncherSaysWhatItsInstalledProgramHas(t *testing.T) {
	dir := t.TempDir()
	program, wrapped := filepath.Join(dir, "worker"), filepath.Join(dir, "wrapped")
	install := func(path, script string) {
		golden.Must(0, os.WriteFile(path+".new", []byte("#!/bin/sh\n"+script), 0o700))
		golden.Must(0, os.Rename(path+".new", path))
	}
	says := func(version string) string {
		return `echo starting; echo "$MAYFLY_DESCRIBE"'[{"name":"bank","oldest":1,"newest":` + version + `}]'; exec sleep 3600`
	}
	install(wrapped, says("1"))
	install(program, ". "+wrapped)
	r := newRig(t, Config{Worker: program})
	awaitVersion := func(version uint32) {
		t.Helper()
		until(t, "the program has answered", func() bool {
			p := golden.Must(r.Program(t.Context()))
			return !p.Pending && p.Release("bank").Newest == version
		})
	}
	awaitVersion(1)
	if install(wrapped, says("2")); golden.Must(r.AskProgram(t.Context())).Release("bank").Newest != 2 {
		t.Error("an upgrade is given an old answer")
	}
	if install(program, "exit 1"); golden.Must(r.Program(t.Context())).Releases != nil {
		t.Error("a program that was replaced still speaks")
	}
	awaitVersion(0)
	install(program, says("3"))
	awaitVersion(3)
}
