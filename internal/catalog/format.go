package catalog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// ErrInvalid means that a group cannot be created as asked. Nothing changed.
var ErrInvalid = errors.New("invalid group")

// ValidName reports whether name matches [A-Za-z0-9_-]{1,64}.
func ValidName(name string) bool {
	return len(name) >= 1 && len(name) <= 64 && !strings.ContainsFunc(name, func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '-')
	})
}

// A creation is the command that makes groups. It carries the cluster's shape,
// because applying it must not depend on any worker's configuration.
type creation struct {
	replicas, nodesPerWorker int
	sites                    []site       // by shard
	after                    group.Number // the last that the sender knows to have been used
	machine                  Deployment   // its version counts only if the catalog has not met its name
	seed                     uint64       // random; the groups' IDs come from it
	names                    []string
}

// An op is the first byte of a command. After opAdvance and opReinstate comes a
// list of entries, and after opUpgrade a Deployment.
type op byte

const (
	opCreate op = 1 + iota
	opAdvance
	opReinstate
	opUpgrade
)

func (c creation) check() error {
	switch {
	case c.replicas != 1 && c.replicas != 3 && c.replicas != 5:
		return fmt.Errorf("%w: %d replicas, where there must be 1, 3 or 5", ErrInvalid, c.replicas)
	case c.replicas > len(c.sites):
		return fmt.Errorf("%w: %d replicas on %d store shards", ErrInvalid, c.replicas, len(c.sites))
	case c.nodesPerWorker < 1:
		return fmt.Errorf("%w: %d nodes a worker", ErrInvalid, c.nodesPerWorker)
	}
	for _, name := range c.names {
		if !ValidName(name) {
			return fmt.Errorf("%w: the name %.80q is not 1 to 64 letters, digits, _ or -", ErrInvalid, name)
		}
	}
	return nil
}

func (c creation) encode() []byte {
	w := codec.Writer{byte(opCreate)}
	w.Uint(uint64(c.replicas))
	w.Uint(uint64(c.nodesPerWorker))
	w.Uint(uint64(len(c.sites)))
	for _, s := range c.sites {
		w.Uint(uint64(s.zone))
		w.Uint(uint64(s.host))
		w.Bool(s.down)
	}
	w.Uint(uint64(c.after))
	c.machine.write(&w)
	w.Fixed(c.seed)
	for _, name := range c.names {
		w.String(name)
	}
	return w
}

func decodeCreation(command []byte) (creation, error) {
	r := codec.NewReader(command)
	if op(r.Byte()) != opCreate {
		r.Fail()
	}
	c := creation{replicas: readInt(&r), nodesPerWorker: readInt(&r)}
	for range r.Count() {
		c.sites = append(c.sites, site{zone: readInt(&r), host: readInt(&r), down: r.Bool()})
	}
	c.after, c.machine, c.seed = group.Number(r.Uint()), readDeployment(&r), r.Fixed()
	for r.Len() > 0 {
		c.names = append(c.names, r.String())
	}
	if err := r.Err(); err != nil {
		return creation{}, err
	}
	return c, c.check()
}

func (h head) encode() []byte {
	var w codec.Writer
	w.Uint(uint64(h.revision))
	w.Uint(uint64(h.last))
	w.Uint(uint64(h.crew))
	writeInts(&w, h.shards)
	writeInts(&w, h.load)
	return w
}

func decodeHead(stored []byte) (head, error) {
	if len(stored) == 0 {
		return head{}, nil
	}
	r := codec.NewReader(stored)
	h := head{revision: Revision(r.Uint()), last: group.Number(r.Uint()), crew: group.Crew(r.Uint()), shards: readInts(&r), load: readInts(&r)}
	return h, r.Err()
}

func (e Entry) write(w *codec.Writer) {
	w.Uint(uint64(e.Revision))
	w.Byte(byte(e.Stage))
	w.Fixed(uint64(e.ID))
	w.String(e.Name)
	w.Uint(uint64(e.Number))
	writeInts(w, e.Shards)
	w.String(e.Machine)
	w.Uint(uint64(e.Version))
}

// maxShard bounds the shard numbers that an entry may name.
const maxShard = 1 << 16

func readEntry(r *codec.Reader) Entry {
	e := Entry{Revision: Revision(r.Uint()), Stage: Stage(r.Byte())}
	e.Group = group.Group{
		ID: group.ID(r.Fixed()), Name: r.String(), Number: group.Number(r.Uint()),
		Shards: readInts(r), Machine: r.String(), Version: uint32(r.Uint()),
	}
	named := e.ID != 0 && e.Number != 0 && ValidName(e.Name)
	placed := e.Size() >= 1 && e.Size() <= group.MaxNodes && slices.Max(e.Shards) <= maxShard
	if !named || !placed || e.Stage < Pending || e.Stage > Erased {
		r.Fail()
	}
	return e
}

func encodeEntries(entries ...Entry) []byte {
	var w codec.Writer
	for _, e := range entries {
		e.write(&w)
	}
	return w
}

func decodeEntries(data []byte) ([]Entry, error) {
	var entries []Entry
	r := codec.NewReader(data)
	for r.Len() > 0 {
		entries = append(entries, readEntry(&r))
	}
	return entries, r.Err()
}

func writeInts(w *codec.Writer, list []int) {
	w.Uint(uint64(len(list)))
	for _, v := range list {
		w.Uint(uint64(v))
	}
}

func readInts(r *codec.Reader) []int {
	list := make([]int, r.Count())
	for i := range list {
		list[i] = readInt(r)
	}
	return list
}

func readInt(r *codec.Reader) int { return int(min(r.Uint(), math.MaxInt32)) }
