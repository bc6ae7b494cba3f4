// Package stamp marks a place where records are kept with the cluster and the
// shards that it belongs to, so that a wrong one is refused before it is used.
//
// A place is a shard's folder, a PostgreSQL shard's schema, or a whole
// database or table. An empty place is stamped before its first record is
// written, and a stamp never changes. So a place that has records and no stamp
// is from before there were stamps, or else is damaged.
package stamp

import (
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

var (
	// ErrWrong means that a place has another stamp than it should.
	ErrWrong = errors.New("refusing to use it")
	// ErrOlder means that a place has records and no stamp.
	ErrOlder = errors.New("it holds data from an older version of Mayfly, which this one cannot read: it has been left as it is")
)

// A Stamp says whose records a place holds. An empty place has the zero Stamp.
type Stamp struct {
	Cluster string
	// Number is the shard's. If Stores is not zero, the place is instead entry
	// Number, from 0, of that many --store URLs, over which the shards are dealt.
	Number, Stores int
}

func (s Stamp) String() string {
	if s.Stores > 0 {
		return fmt.Sprintf("--store number %d of %d of cluster %s", s.Number+1, s.Stores, s.Cluster)
	}
	return fmt.Sprintf("store-%d of cluster %s", s.Number, s.Cluster)
}

// Admit returns an error unless a place in which found was found may serve as s.
func (s Stamp) Admit(found Stamp) error {
	if found == s || found == (Stamp{}) {
		return nil
	}
	return fmt.Errorf("it is %v, and should be %v: %w", found, s, ErrWrong)
}

// version is 2 since a group's records are named after its ID.
const version = 2

var sealName = []byte("stamp")

func (s Stamp) encode() []byte {
	var w codec.Writer
	w.String(s.Cluster)
	w.Uint(uint64(s.Number))
	w.Uint(uint64(s.Stores))
	return codec.Seal(w, version, sealName)
}

// encodeTwice returns the stored form. No peer can repair a stamp, so there are
// two copies of it, and damage to either does no harm.
func (s Stamp) encodeTwice() []byte { return append(s.encode(), s.encode()...) }

func decode(stored []byte) (Stamp, error) {
	half := len(stored) / 2
	body, err := codec.Open(stored[:half], version, sealName)
	if err != nil {
		body, err = codec.Open(stored[half:], version, sealName)
	}
	if _, err := codec.Open(stored[:half], version-1, sealName); err == nil {
		return Stamp{}, ErrOlder
	}
	if err != nil {
		return Stamp{}, fmt.Errorf("its stamp: %w", err)
	}
	r := codec.NewReader(body)
	s := Stamp{Cluster: r.String(), Number: int(r.Uint()), Stores: int(r.Uint())}
	return s, r.Err()
}
