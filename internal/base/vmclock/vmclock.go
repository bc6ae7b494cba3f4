// Package vmclock hears from the hypervisor that a virtual machine has been resumed from a snapshot of its memory.
//
// The vmclock device is a page that the hypervisor shares with its guest. It has a generation, which changes
// before a resumed guest runs, and not for a pause or a live migration. See Linux's include/uapi/linux/vmclock-abi.h.
package vmclock

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// EnvDevice names another file than /dev/vmclock0.
const EnvDevice = "MAYFLY_VMCLOCK"

// The layout of version 1, which is little-endian.
const (
	magic         = "VCLK"
	versionAt     = 8
	flagsAt       = 24
	generationAt  = 104
	size          = generationAt + 8
	hasGeneration = 1 << 8
)

// A Page is the device, mapped for as long as the process lives. A nil one never shows a resumption.
type Page struct {
	generation *atomic.Uint64
	first      uint64
}

// Open returns nil if the hypervisor gives no generation.
func Open() (*Page, error) {
	device, err := os.Open(cmp.Or(os.Getenv(EnvDevice), "/dev/vmclock0"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer device.Close()
	var b [size]byte
	switch _, err := device.ReadAt(b[:], 0); {
	case err == io.EOF:
		return nil, nil
	case err != nil:
		return nil, err
	case string(b[:len(magic)]) != magic, binary.LittleEndian.Uint16(b[versionAt:]) != 1, binary.LittleEndian.Uint64(b[flagsAt:])&hasGeneration == 0:
		return nil, nil
	}
	shared, err := syscall.Mmap(int(device.Fd()), 0, size, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: device.Name(), Err: err}
	}
	generation := (*atomic.Uint64)(unsafe.Pointer(&shared[generationAt]))
	return &Page{generation, generation.Load()}, nil
}

// Resumed reports whether the machine has been, since Open.
func (p *Page) Resumed() bool { return p != nil && p.generation.Load() != p.first }

var armed atomic.Pointer[Page]

// Arm makes Check end this process after a resumption. It does nothing if Open fails, which is for `up` to report.
func Arm() {
	page, _ := Open()
	armed.Store(page)
}

// Check comes before anything leaves a process. What a resumed one remembers may be long out of date,
// and it may have acted on it already. A new one has a new boot, incarnation or name, as after a crash.
func Check() {
	if armed.Load().Resumed() {
		os.Exit(1) // it logs nothing, since that can wait while other threads go on
	}
}

// Generation returns the one in which this process was armed, or 0.
func Generation() uint64 {
	if page := armed.Load(); page != nil {
		return page.first
	}
	return 0
}
