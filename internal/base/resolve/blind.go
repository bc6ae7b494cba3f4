package resolve

import (
	"os"
	"slices"
	"sync"
)

// A sight notices when the process loses the right to read the system's files of names and name servers.
type sight struct {
	denied      func() bool
	first, last sync.Once
	had         bool
	lost        chan struct{}
}

var systemSight = sight{lost: make(chan struct{}), denied: func() bool {
	return slices.ContainsFunc([]string{"/etc/hosts", "/etc/resolv.conf"}, func(path string) bool {
		f, err := os.Open(path)
		f.Close()
		return os.IsPermission(err)
	})
}}

// Blinded is closed once a lookup has failed, and one of those files can no longer be read. That befalls
// a sandboxed worker if the file is replaced, and lasts for its life. A new worker can read it.
func Blinded() <-chan struct{} { return systemSight.lost }

// note is told how each lookup has ended.
func (s *sight) note(err error) {
	s.first.Do(func() { s.had = !s.denied() })
	if err != nil && s.had && s.denied() {
		s.last.Do(func() { close(s.lost) })
	}
}
