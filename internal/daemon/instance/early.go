package instance

import (
	"errors"
	"net"
	"slices"
	"syscall"
)

// IsEarly reports whether the machine is in no instance only because there is none yet: the others have still to
// start, or to be founded. It is false for one that is cut off or refused, and for one that is about to join.
func (m *Member) IsEarly() bool { return m.early.Load() }

func (p poll) isEarly() bool {
	runs := slices.ContainsFunc(p.answers, func(a *State) bool { return a != nil && a.Instance != "" })
	refused := p.disowned > 0 || len(p.disputes) > 0 || p.mismatch != nil
	hearsOthers := p.answered() > min(p.rank+1, 1)
	return !runs && !refused && (hearsOthers || p.answered()+p.absent == len(p.seeds))
}

// isAbsence reports whether a call has failed because nothing runs there. Silence may be the caller's own fault.
func isAbsence(err error) bool {
	name, isName := errors.AsType[*net.DNSError](err)
	return isName && name.IsNotFound || errors.Is(err, syscall.ECONNREFUSED)
}
