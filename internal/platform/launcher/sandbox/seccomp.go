//go:build linux && (amd64 || arm64)

package sandbox

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// refused are the calls that always fail, on every architecture.
var refused = []uint32{
	unix.SYS_LISTEN, unix.SYS_ACCEPT, unix.SYS_ACCEPT4,
	unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_LINKAT, unix.SYS_SYMLINKAT, unix.SYS_UNLINKAT,
	unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_TRUNCATE, unix.SYS_FTRUNCATE, unix.SYS_FALLOCATE,
	unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT,
	unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT,
	unix.SYS_SHMGET, unix.SYS_MSGGET, unix.SYS_MQ_OPEN, // these too would outlast a worker
	// Other ways to do the same, whose arguments a filter cannot see.
	unix.SYS_OPENAT2, unix.SYS_OPEN_BY_HANDLE_AT, unix.SYS_IO_URING_SETUP, unix.SYS_PTRACE,
}

// An opener is a call that fails if its flags ask for more than reading.
type opener struct{ call, flagsArgument uint32 }

const writing = unix.O_WRONLY | unix.O_RDWR | unix.O_CREAT | unix.O_TRUNC

// seccomp installs the filter. The kernel sees that its answer for every other
// call is a constant, and does not run it for those.
func seccomp() error {
	const (
		// Offsets in struct seccomp_data. An argument's low half comes first.
		callAt, archAt, argumentsAt = 0, 4, 16
		foreign                     = 1 << 30 // x32 numbers its calls from here
	)
	var (
		allow  = unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
		refuse = unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}
	)
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	// when runs the next n instructions if the test holds, and skips them if not.
	when := func(test uint16, k uint32, n uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | test, K: k, Jf: n}
	}

	program := []unix.SockFilter{
		load(archAt), {Code: unix.BPF_JMP | unix.BPF_JEQ, K: arch, Jt: 1}, refuse,
		load(callAt), when(unix.BPF_JGE, foreign, 1), refuse,
	}
	for _, call := range slices.Concat(refused, refusedHere) {
		program = append(program, when(unix.BPF_JEQ, call, 1), refuse)
	}
	for _, o := range openers {
		program = append(program, when(unix.BPF_JEQ, o.call, 4),
			load(argumentsAt+8*o.flagsArgument), when(unix.BPF_JSET, writing, 1), refuse, allow)
	}
	program = append(program, allow)

	// SPEC_ALLOW keeps older kernels from slowing a filtered process down.
	prog := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&prog))); errno != 0 {
		return errno
	}
	return nil
}
