// Package stamp marks a place where records are kept with the cluster and the
// shards that it belongs to, so that a wrong one is refused before it is used.
//
// A place is a shard's folder, a PostgreSQL shard's schema, or a whole
// database or table. An empty place is stamped before its first record is
// written. So a place that has records and no stamp is from before there were
// stamps, or else is damaged.
//
// Only a restore changes a stamp, in two single writes: from the old cluster to none,
// with an [Origin], and from that to the cluster which is founded on it.
package stamp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

var (
	// ErrWrong means that a place has another stamp than it should.
	ErrWrong = errors.New("refusing to use it")
	// ErrOlder means that a place has records and no stamp.
	ErrOlder = errors.New("it holds data from an older version of Mayfly, which this one cannot read: it has been left as it is")
)

// An Origin is what a cluster is restored from. One that began empty has the zero Origin.
type Origin struct {
	Cluster string `json:"cluster"`
	Backup  string `json:"backup,omitempty"` // the start of its checksum; empty for a restore in place
}

func (o Origin) String() string {
	switch {
	case o == Origin{}:
		return "not restored"
	case o.Backup == "":
		return "restored in place from cluster " + o.Cluster
	}
	return fmt.Sprintf("restored from backup %s of cluster %s", o.Backup, o.Cluster)
}

// A Stamp says whose records a place holds. An empty place has the zero Stamp.
type Stamp struct {
	// A place has one of these two. Nothing serves on it while it has no Cluster.
	Cluster string
	Origin  Origin
	// Number is the shard's. If Stores is not zero, the place is instead entry
	// Number, from 0, of that many --store URLs, over which the shards are dealt.
	Number, Stores int
}

// Of returns the stamp that the same place has in a cluster.
func (s Stamp) Of(cluster string) Stamp {
	return Stamp{Cluster: cluster, Number: s.Number, Stores: s.Stores}
}

// From returns the stamp that the same place has between a restore and the founding.
func (s Stamp) From(o Origin) Stamp { return Stamp{Origin: o, Number: s.Number, Stores: s.Stores} }

func (s Stamp) String() string {
	place := fmt.Sprint("store-", s.Number)
	if s.Stores > 0 {
		place = fmt.Sprintf("--store number %d of %d", s.Number+1, s.Stores)
	}
	if s.Origin != (Origin{}) {
		return fmt.Sprintf("%s, %v", place, s.Origin)
	}
	return place + " of cluster " + s.Cluster
}

// Admit returns an error unless a place in which found was found may be stamped s:
// it is empty, or has that stamp, or one of those that s replaces.
func (s Stamp) Admit(found Stamp, replaces ...Stamp) error {
	if found == s || found == (Stamp{}) || slices.Contains(replaces, found) {
		return nil
	}
	return fmt.Errorf("it is %v, and should be %v: %w", found, s, ErrWrong)
}

const (
	// version is 2 since a group's records are named after its ID.
	version = 2
	// versionWithOrigin is that of a stamp with no cluster, which a reader of version 2 could take for none at all.
	versionWithOrigin = 3
)

var sealName = []byte("stamp")

func (s Stamp) encode() []byte {
	var w codec.Writer
	w.String(s.Cluster)
	w.Uint(uint64(s.Number))
	w.Uint(uint64(s.Stores))
	if s.Origin == (Origin{}) {
		return codec.Seal(w, version, sealName)
	}
	w.String(s.Origin.Cluster)
	w.String(s.Origin.Backup)
	return codec.Seal(w, versionWithOrigin, sealName)
}

// encodeTwice returns the stored form. No peer can repair a stamp, so there are
// two copies of it, and damage to either does no harm.
func (s Stamp) encodeTwice() []byte { return append(s.encode(), s.encode()...) }

func decode(stored []byte) (Stamp, error) {
	half := len(stored) / 2
	if _, err := codec.Open(stored[:half], version-1, sealName); err == nil {
		return Stamp{}, ErrOlder
	}
	s, err := decodeCopy(stored[:half])
	if err != nil {
		s, err = decodeCopy(stored[half:])
	}
	if err != nil {
		return Stamp{}, fmt.Errorf("its stamp: %w", err)
	}
	return s, nil
}

func decodeCopy(sealed []byte) (Stamp, error) {
	body, err := codec.Open(sealed, versionWithOrigin, sealName)
	hasOrigin := err == nil
	if !hasOrigin {
		if body, err = codec.Open(sealed, version, sealName); err != nil {
			return Stamp{}, err
		}
	}
	r := codec.NewReader(body)
	s := Stamp{Cluster: r.String(), Number: int(r.Uint()), Stores: int(r.Uint())}
	if hasOrigin {
		s.Origin = Origin{Cluster: r.String(), Backup: r.String()}
	}
	return s, r.Err()
}
