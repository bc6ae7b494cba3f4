package state

import (
	"iter"
	"time"
)

// Machine and Tx are the root package's, and are documented there. Both places
// spell out the same unnamed interfaces, which makes them the same types without
// an import in either direction.
type (
	Machine = interface {
		Apply(tx Tx, command []byte) (answer []byte)
		Query(tx Tx, query []byte) (answer []byte)
	}

	Tx = interface {
		Scope() string
		Index() uint64
		Version() int
		Now() int64
		Reached(t int64) bool
		Deadline(t int64) int64
		DeadlineSince(since, t int64) int64

		Get(key string) (value []byte, ok bool)
		Put(key string, value []byte)
		Delete(key string)
		DeleteRange(from, to string)
		Scan(from string) iter.Seq2[string, []byte]

		SetTimer(name string, at int64, command []byte)
		StopTimer(name string)

		Send(name string, to Address, command []byte, within time.Duration)
		Sender() (from Address, isMessage bool)
		Era() uint64
		Wait()
		Note(answer []byte)

		Alarm(what string, n int)

		Keep()
		Quote(index uint64)
		Kept(index uint64) (command []byte)

		List(label []byte)
		Listed(from string) iter.Seq2[string, []byte]
		Visit(scope string, read func())
		Retire()
	}
)
