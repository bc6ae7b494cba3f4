package logs

import (
	"bufio"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The Go runtime writes its report of a crash straight to standard error, and the process ends
// only when that is done. A worker program may print there too. So what lies behind that
// descriptor must never make them wait for a reader.

// ForChild returns the standard error for a child process, which the caller closes once that has
// started. Its lines go on to Stderr. flush waits a while for the last of them, after the child has ended.
func ForChild() (f *os.File, flush func(), err error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	passed := make(chan struct{})
	go func() {
		defer close(passed)
		defer r.Close()
		lines := bufio.NewReaderSize(r, 64<<10)
		for err := error(nil); err == nil || err == bufio.ErrBufferFull; {
			var line []byte
			if line, err = lines.ReadSlice('\n'); len(line) > 0 {
				stderr.add(line)
			}
		}
	}()
	return w, func() {
		select {
		case <-passed:
			stderr.wait(patience)
		case <-time.After(lastPatience):
		}
	}, nil
}

// IsFile reports whether standard error is a plain file, which needs no reader.
func IsFile() bool { return modeOfStderr().IsRegular() }

func modeOfStderr() os.FileMode {
	info, err := os.Stderr.Stat()
	if err != nil {
		return os.ModeIrregular
	}
	return info.Mode()
}

// NeverWait makes a direct write to this process's standard error fail if that is a full pipe or socket, or a stopped terminal.
// Stderr tries such a write again. It is for the process that has no parent to call ForChild.
func NeverWait() {
	switch modeOfStderr().Type() {
	case os.ModeSocket:
		// A socket holds few small writes, so even a reader that keeps up needs a moment.
		syscall.SetsockoptTimeval(syscall.Stderr, syscall.SOL_SOCKET, syscall.SO_SNDTIMEO, &syscall.Timeval{Usec: 1000})
	case os.ModeNamedPipe, os.ModeDevice | os.ModeCharDevice:
		// If it can be opened anew, its other writers are left as they are.
		if fd, err := syscall.Open("/proc/self/fd/2", syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY|syscall.O_CLOEXEC, 0); err == nil {
			unix.Dup2(fd, syscall.Stderr)
			syscall.Close(fd)
		}
		syscall.SetNonblock(syscall.Stderr, true)
	}
}
