// Package awstest stands in for AWS in tests, with emulators that `make
// emulators` builds: kumo for DynamoDB and S3, versitygw for S3 alone, and AWS's
// runtime interface emulator for Lambda. It adds the ways in which they are kinder than AWS.
package awstest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/port"
)

// Root returns the repository's folder.
func Root() string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(here, "../../../..")
}

// emulator returns the path of an emulator. If it has not been built the test is
// skipped, or fails if this is CI.
func emulator(t testing.TB, name string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts an emulator")
	}
	path := filepath.Join(Root(), "bin", "emulators", name)
	if _, err := os.Stat(path); err != nil {
		give := t.Skipf
		if os.Getenv("CI") == "true" {
			give = t.Fatalf
		}
		give("%s has not been built: run `make emulators`", name)
	}
	return path
}

const key, region = "test", "us-east-1"

// Environment returns the variables that give a process credentials which are no good
// for anything but an emulator, and keep it from looking for others.
func Environment() []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + key, "AWS_SECRET_ACCESS_KEY=" + key, "AWS_SESSION_TOKEN=", "AWS_PROFILE=", "AWS_REGION=" + region,
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
	}
}

// Credentials gives that environment to the test, and to the processes that it starts.
func Credentials(t testing.TB) {
	for _, variable := range Environment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

// A server is an emulator's process.
type server struct {
	addr string
	cmd  *exec.Cmd
}

// serve starts the command that is made for a free address, and waits until it
// listens there.
func serve(command func(addr string) *exec.Cmd) (s server, err error) {
	free, err := port.Reserve("127.0.0.1:0")
	if err != nil {
		return s, err
	}
	defer free.Release()
	s.addr = free.Address
	s.cmd = command(s.addr)
	s.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := s.cmd.Start(); err != nil {
		return s, err
	}
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(5 * time.Millisecond) {
		var conn net.Conn
		if conn, err = net.Dial("tcp", s.addr); err == nil {
			return s, conn.Close()
		}
	}
	s.stop()
	return s, err
}

// stop asks first, because Lambda's emulator has its function to stop.
func (s server) stop() {
	s.cmd.Process.Signal(syscall.SIGTERM)
	defer time.AfterFunc(5*time.Second, func() { s.cmd.Process.Kill() }).Stop()
	s.cmd.Wait()
}
