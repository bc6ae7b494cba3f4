// Package catalog lists a cluster's groups: each one's name, its number, its state
// machine, and the shards that hold its nodes' records.
//
// The list is the state of [group.Catalog], so it is as durable as any booking.
// It only grows, and a group's entry never changes. That is why a [Client] may keep
// what it has read for ever, and why every shard can hold a copy ([Copies]) for the
// times when the catalog does not answer.
//
// A new group is pending until its records have been provisioned, and nobody runs
// it before then. From that moment on, an empty record is a lost one.
package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	scope = "groups"
	// scopeProgram has no state. A query of it is answered from the leader's program.
	scopeProgram = "program"

	keyHead      = "head"
	prefixName   = "name/"    // is the name taken?
	prefixNumber = "number/"  // the entries, in order
	keyMachines  = "machines" // the Deployments

	pageSize = 512 // entries; the longest still fit in state.MaxAnswer
)

func numberKey(n group.Number) string {
	return string(binary.BigEndian.AppendUint32([]byte(prefixNumber), uint32(n)))
}

// Machine is the state machine of [group.Catalog].
type Machine struct {
	// Carried is the other machines of the worker's program. No command depends on it.
	Carried state.Program
}

// Include returns the program with the catalog's machine added.
func Include(p state.Program) state.Program {
	g := group.Catalog
	return append(slices.Clip(p), state.Release{Machine: Machine{p}, Name: g.Machine, Oldest: g.Version, Newest: g.Version})
}

// Apply answers with nothing, or with the reason for a refusal.
func (Machine) Apply(tx state.Tx, command []byte) []byte {
	var err error
	switch r := codec.NewReader(command); op(r.Byte()) {
	case opProvisioned:
		err = applyProvisioned(tx, command)
	case opReinstate:
		err = applyReinstatement(tx, command)
	case opUpgrade:
		err = applyUpgrade(tx, command)
	default:
		err = applyCreation(tx, command)
	}
	if err != nil {
		return []byte(err.Error())
	}
	return nil
}

// applyCreation enters those of a creation's names that are new, as pending groups
// under the next numbers.
func applyCreation(tx state.Tx, command []byte) error {
	c, err := decodeCreation(command)
	if err != nil {
		return err
	}
	machine, err := deploy(tx, c.machine)
	if err != nil {
		return err
	}
	stored, _ := tx.Get(keyHead)
	h, err := decodeHead(stored)
	if err != nil {
		return err
	}
	for _, name := range c.names {
		if _, taken := tx.Get(prefixName + name); taken {
			continue
		}
		h.last++
		shards := h.place(group.CrewOf(h.last, c.nodesPerWorker), c.replicas, c.hosts)
		g := group.Group{ID: newID(c.seed, h.last), Name: name, Number: h.last, Shards: shards, Machine: machine.Name, Version: machine.Version}
		enter(tx, entry{Group: g, pending: true})
	}
	tx.Put(keyHead, h.encode())
	return nil
}

// newID returns the ID of a group that a creation makes.
func newID(seed uint64, n group.Number) group.ID {
	return group.ID(max(scramble(seed+uint64(n)), 1))
}

func enter(tx state.Tx, e entry) {
	tx.Put(prefixName+e.Name, []byte{1})
	tx.Put(numberKey(e.Number), e.encode())
}

// applyProvisioned ends the time in which some groups' records may be created.
func applyProvisioned(tx state.Tx, command []byte) error {
	groups, err := decodeEntries(command[1:], 1)
	if err != nil {
		return err
	}
	for _, g := range groups {
		pending := entry{Group: g.Group, pending: true}
		if stored, _ := tx.Get(numberKey(g.Number)); bytes.Equal(stored, pending.encode()) {
			enter(tx, entry{Group: g.Group})
		}
	}
	return nil
}

// applyReinstatement enters groups that the catalog has forgotten, in a restore or
// an accepted loss. They may have run, so they are not pending.
func applyReinstatement(tx state.Tx, command []byte) error {
	groups, err := decodeEntries(command[1:], 1)
	if err != nil {
		return err
	}
	stored, _ := tx.Get(keyHead)
	h, err := decodeHead(stored)
	if err != nil {
		return err
	}
	for _, g := range groups {
		if _, taken := tx.Get(prefixName + g.Name); taken || g.Number <= h.last {
			continue
		}
		if _, err := deploy(tx, Deployment{g.Machine, g.Version}); err != nil {
			return err
		}
		h.reinstate(g.Group)
		enter(tx, entry{Group: g.Group})
	}
	tx.Put(keyHead, h.encode())
	return nil
}

// Query answers with a page of entries, from the number in the query on. Only
// the last page is shorter than pageSize. An empty query asks for the Deployments.
func (m Machine) Query(tx state.Tx, query []byte) []byte {
	if tx.Scope() == scopeProgram {
		return describe(m.Carried)
	}
	if len(query) == 0 {
		stored, _ := tx.Get(keyMachines)
		return stored
	}
	r := codec.NewReader(query)
	var page []byte
	entries := 0
	for key, stored := range tx.Scan(numberKey(group.Number(r.Uint()))) {
		if entries++; entries > pageSize || !strings.HasPrefix(key, prefixNumber) {
			break
		}
		page = append(page, stored...)
	}
	return page
}
