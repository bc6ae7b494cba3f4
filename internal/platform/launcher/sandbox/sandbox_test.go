package sandbox

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// changes tries every way to change dir, which holds the file "old".
func changes(dir string) map[string]error {
	old, fresh := filepath.Join(dir, "old"), filepath.Join(dir, "new")
	open := func(flag int) error {
		f, err := os.OpenFile(old, flag, 0)
		f.Close()
		return err
	}
	_, unnamed := unix.Open(dir, unix.O_TMPFILE|unix.O_RDWR, 0o600)
	_, openat2 := unix.Openat2(unix.AT_FDCWD, old, &unix.OpenHow{Flags: unix.O_WRONLY})
	return map[string]error{
		"create": os.WriteFile(fresh, nil, 0o600), "write": open(os.O_WRONLY), "update": open(os.O_RDWR),
		"O_TMPFILE": unnamed, "openat2": openat2, "mkdir": os.Mkdir(fresh, 0o700), "fifo": unix.Mkfifo(fresh, 0o600),
		"link": os.Link(old, fresh), "symlink": os.Symlink(old, fresh), "rename": os.Rename(old, fresh), "remove": unix.Unlink(old),
	}
}

func newDir(t *testing.T) string {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "old"), []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestEitherMechanismAloneKeepsFilesAsTheyAre(t *testing.T) {
	for name, impose := range map[string]func() error{"seccomp": seccomp, "landlock": func() error { return landlock(Veil{}) }} {
		t.Run(name, func(t *testing.T) {
			dir, tried := newDir(t), make(chan map[string]error)
			go func() {
				defer close(tried)
				runtime.LockOSThread()
				if unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == nil && impose() == nil {
					tried <- changes(dir)
				}
			}()
			results := <-tried
			if results == nil {
				t.Skip("this kernel has no " + name)
			}
			for what, err := range results {
				if !errors.Is(err, os.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
					t.Errorf("%s: %v", what, err)
				}
			}
		})
	}
}

func TestChildrenAreConfinedAndTheParentIsNot(t *testing.T) {
	if dir := os.Getenv("SANDBOX_DIR"); dir != "" {
		asChild(t, dir, os.Getenv("SANDBOX_SERVER"))
		return
	}
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	dir := newDir(t)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "SANDBOX_DIR="+dir, "SANDBOX_SERVER="+server.Addr().String())
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	if testing.CoverMode() != "" {
		t.Skip("the child could not write its coverage")
	}
	ended := make(chan error, 1)
	if enforced := Go(Veil{}, func() { ended <- child.Run() }); !enforced.Seccomp {
		<-ended
		t.Skip("this kernel has no seccomp")
	}
	if err := <-ended; err != nil {
		t.Error("the child:", err)
	}
	if err := os.WriteFile(filepath.Join(dir, "parent"), nil, 0o600); err != nil {
		t.Error("the parent:", err)
	}
}

func asChild(t *testing.T, dir, server string) {
	tried := changes(dir)
	_, tried["listen"] = net.Listen("tcp", "127.0.0.1:0")
	_, tried["listen on an abstract socket"] = net.Listen("unix", "@"+dir)
	tried["truncate"] = os.Truncate(filepath.Join(dir, "old"), 0)
	tried["chmod"] = os.Chmod(filepath.Join(dir, "old"), 0o777)
	for what, err := range tried {
		if !errors.Is(err, os.ErrPermission) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if data, err := os.ReadFile(filepath.Join(dir, "old")); string(data) != "old" {
		t.Errorf("read %q, %v", data, err)
	}
	if _, err := net.Dial("tcp", server); err != nil {
		t.Error(err)
	}
}
