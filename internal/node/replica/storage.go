package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// storage shows Raft the log in memory.
type storage struct{ *Replica }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	head := s.cfg.Log.Head()
	return &raftpb.HardState{Term: &head.Term, Vote: new(uint64(head.Vote)), Commit: new(s.Commit)}, s.voters(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.cfg.Log.First(), nil }
func (s storage) LastIndex() (uint64, error)  { return s.cfg.Log.Head().Last, nil }

func (s storage) Term(logIndex uint64) (uint64, error) {
	switch log := s.cfg.Log; {
	case logIndex < log.First()-1:
		return 0, raft.ErrCompacted
	case logIndex > log.Head().Last:
		return 0, raft.ErrUnavailable
	default:
		return log.Term(logIndex), nil
	}
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo < s.cfg.Log.First() {
		return nil, raft.ErrCompacted
	}
	var (
		entries []*raftpb.Entry
		size    uint64
	)
	for logIndex := lo; logIndex < hi; logIndex++ {
		e := s.cfg.Log.Entry(logIndex)
		if size += uint64(len(e.Data)) + 16; size > maxSize && logIndex > lo {
			break
		}
		entries = append(entries, mail.NewEntry(logIndex, e.Term, e.Data))
	}
	return entries, nil
}

// Snapshot has none to give. Snapshots never go through the mail: a follower
// copies one from the store, and says so through Install.
func (storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (r *Replica) voters() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, n := range r.cfg.Record.Group.Nodes() {
		state.Voters = append(state.Voters, uint64(n))
	}
	return state
}

// quiet is a Raft logger that speaks only of impossible states.
type quiet struct{}

func (quiet) Debug(...any)                   {}
func (quiet) Debugf(string, ...any)          {}
func (quiet) Info(...any)                    {}
func (quiet) Infof(string, ...any)           {}
func (quiet) Warning(...any)                 {}
func (quiet) Warningf(string, ...any)        {}
func (quiet) Error(...any)                   {}
func (quiet) Errorf(string, ...any)          {}
func (quiet) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (quiet) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
