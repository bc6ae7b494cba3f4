// Package catalog lists a cluster's groups: each one's name, its number, and
// the shards that hold its nodes' records.
//
// The list is the state of [group.Catalog], so it is as durable as any booking.
// It only grows, and an entry never changes. That is why a [Client] may keep
// what it has read for ever.
package catalog

import (
	"encoding/binary"
	"strings"

	"github.com/ferrybook/mayfly/internal/codec"
	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/state"
)

const (
	scope = "groups" // the only one

	keyHead      = "head"
	prefixName   = "name/"   // is the name taken?
	prefixNumber = "number/" // the entries, in order

	pageSize = 2048 // entries; the longest still fit in state.MaxAnswer
)

func numberKey(n group.Number) string {
	return string(binary.BigEndian.AppendUint32([]byte(prefixNumber), uint32(n)))
}

// Machine is the state machine of [group.Catalog].
type Machine struct{}

// Apply enters those of a creation's names that are new, under the next
// numbers. It answers with nothing, or with the reason for a refusal.
func (Machine) Apply(tx state.Tx, command []byte) []byte {
	c, err := decodeCreation(command)
	if err != nil {
		return []byte(err.Error())
	}
	stored, _ := tx.Get(keyHead)
	h, err := decodeHead(stored)
	if err != nil {
		return []byte(err.Error())
	}
	for _, name := range c.names {
		if _, taken := tx.Get(prefixName + name); taken {
			continue
		}
		h.last++
		shards := h.place(group.CrewOf(h.last, c.nodesPerWorker), c.replicas, c.hosts)
		tx.Put(prefixName+name, []byte{1})
		tx.Put(numberKey(h.last), encodeEntry(group.Group{Name: name, Number: h.last, Shards: shards}))
	}
	tx.Put(keyHead, h.encode())
	return nil
}

// Query answers with a page of entries, from the number in the query on. Only
// the last page is shorter than pageSize.
func (Machine) Query(tx state.Tx, query []byte) []byte {
	r := codec.NewReader(query)
	var page []byte
	entries := 0
	for key, entry := range tx.Scan(numberKey(group.Number(r.Uint()))) {
		if entries++; entries > pageSize || !strings.HasPrefix(key, prefixNumber) {
			break
		}
		page = append(page, entry...)
	}
	return page
}
