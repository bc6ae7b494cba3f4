package store

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
)

// This file holds the rules that every implementation shares.

// NewBoot draws a Boot.
func NewBoot() Boot {
	var b [8]byte
	rand.Read(b[:])
	return max(1, Boot(binary.BigEndian.Uint64(b[:])))
}

// A Fence is a partition's counter, with the token of the bid that set it. The
// zero Fence belongs to a partition that was never claimed.
type Fence struct {
	Incarnation Incarnation
	Token       uint64
}

// Raise returns the fence after a bid, and ErrFenced if the bid loses.
func (f Fence) Raise(b Bid) (Fence, error) {
	next := Fence{b.Incarnation, b.Token}
	//guard:two-bids-never-win-one-incarnation (next == f && b.Incarnation > 0) => b.Incarnation == f.Incarnation
	if b.Incarnation > f.Incarnation || (next == f && b.Incarnation > 0) {
		return next, nil
	}
	return f, ErrFenced
}

// Admit reports why c may not write, if the shard's present boot is boot. The
// boot comes first: after a restart the counter itself may have been rolled back.
func (f Fence) Admit(boot Boot, c Claim) error {
	switch {
	//guard:restart-fences-every-claim false
	case c.Boot != boot:
		return ErrRestarted
	//guard:fence false
	case c.Incarnation != f.Incarnation || c.Incarnation == 0:
		return ErrFenced
	}
	return nil
}

// Size returns the bytes of keys and values in the batch.
func (b Batch) Size() int {
	n := size(b.Puts)
	for _, key := range b.Deletes {
		n += len(key)
	}
	return n
}

// Size returns the bytes of keys and values in the page.
func (p Page) Size() int { return size(p.Items) }

func size(items []Item) (n int) {
	for _, it := range items {
		n += len(it.Key) + len(it.Value)
	}
	return n
}

// Check returns an error that wraps ErrInvalid if the batch breaks a limit.
func (b Batch) Check() error {
	if ops := len(b.Puts) + len(b.Deletes); ops > MaxOps {
		return fmt.Errorf("%w: %d operations in a batch", ErrInvalid, ops)
	}
	if n := b.Size(); n > MaxBatch {
		return fmt.Errorf("%w: %d bytes in a batch", ErrInvalid, n)
	}
	for _, it := range b.Puts {
		if err := checkKey(it.Key); err != nil {
			return err
		}
	}
	for _, key := range b.Deletes {
		if err := checkKey(key); err != nil {
			return err
		}
	}
	return nil
}

func checkKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKey {
		return fmt.Errorf("%w: key of %d bytes", ErrInvalid, len(key))
	}
	return nil
}

// Check returns an error that wraps ErrInvalid if the bid breaks a limit.
func (b Bid) Check() error { return checkPartition(b.Partition) }

// Check returns an error that wraps ErrInvalid if writing b under the claim
// breaks a limit.
func (c Claim) Check(b Batch) error {
	if err := checkPartition(c.Partition); err != nil {
		return err
	}
	return b.Check()
}

// Check returns an error that wraps ErrInvalid if the query breaks a limit. A
// bound may be one byte longer than a key, as [After] makes it.
func (q Query) Check() error {
	if n := max(len(q.From), len(q.To)); n > MaxKey+1 {
		return fmt.Errorf("%w: bound of %d bytes", ErrInvalid, n)
	}
	return checkPartition(q.Partition)
}

// IsBulky reports whether the query's page may have many values. A shard answers a caller's bulky queries in turn.
func (q Query) IsBulky() bool { return !q.Last && !q.KeysOnly }

// Limit returns the size at which the query's page ends.
func (q Query) Limit() int {
	if q.MaxBytes <= 0 || q.MaxBytes > MaxPage {
		return MaxPage
	}
	return q.MaxBytes
}

// Cut returns a page of the query with its values cut down to Prefix. It keeps no hold on
// the rest of them.
func (q Query) Cut(p Page) Page {
	tooLong := func(it Item) bool { return len(it.Value) > q.Prefix }
	if q.Prefix <= 0 || !slices.ContainsFunc(p.Items, tooLong) {
		return p
	}
	p.Items = slices.Clone(p.Items)
	for i, it := range p.Items {
		p.Items[i].Value = slices.Clone(it.Value[:min(len(it.Value), q.Prefix)])
	}
	return p
}

func checkPartition(name string) error {
	if len(name) == 0 || len(name) > MaxPartition {
		return fmt.Errorf("%w: partition name of %d bytes", ErrInvalid, len(name))
	}
	return nil
}
