package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/vmclock"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestAResumedProcessEndsBeforeItSends(t *testing.T) {
	const envPeer = "RAWIO_TEST_PEER"
	if peer := os.Getenv(envPeer); peer != "" { // in the child
		device := golden.Must(os.Create(os.Getenv(vmclock.EnvDevice)))
		golden.Must(device.Write([]byte{0: 'V', 'C', 'L', 'K', 8: 1, 25: 1, 4095: 0}))
		vmclock.Arm()
		c := Conn(golden.Must(net.Dial("tcp", peer)))
		golden.Must(c.Write([]byte("before")))
		golden.Must(device.WriteAt([]byte{1}, 104)) // a new generation
		golden.Must(c.Write([]byte(" and after")))
		return
	}
	l := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	child := exec.Command(golden.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), envPeer+"="+l.Addr().String(), vmclock.EnvDevice+"="+filepath.Join(t.TempDir(), "vmclock"))
	out, err := child.CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || len(out) > 0 {
		t.Fatalf("it did not end at once: %v, %s", err, out)
	}
	c := golden.Must(l.Accept())
	defer c.Close()
	if sent, err := io.ReadAll(c); string(sent) != "before" {
		t.Errorf("it sent %q, %v", sent, err)
	}
}
