package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// OpenNote opens a store that is one object, and changes nothing. Any number of processes may use it at once. It keeps
// every write for good and makes two requests for each, so it is for a few small values. Its boot lasts as long as the object.
func OpenNote(ctx context.Context, url, name string) (store.Store, error) {
	f, err := dial(ctx, url, name)
	if err != nil {
		return nil, err
	}
	return note{f}, nil
}

// A note is a random number, and then the records of a log.
type note struct{ folder *folder }

const noteName = "note"

// A noted is a note as it was read.
type noted struct {
	body       []byte // unsealed; for a note that does not exist yet, that of an empty one
	etag       string
	boot       store.Boot
	partitions partitions
}

func (n note) Close() error { n.folder.close(); return nil }

func (n note) read(ctx context.Context) (now noted, err error) {
	stored, err := n.folder.load(ctx, noteName, 0)
	if now.etag = stored.etag; errors.Is(err, errMissing) {
		var w codec.Writer
		w.Fixed(n.folder.draw())
		now.body, err = w, nil
	} else if err == nil {
		now.body, err = codec.Open(stored.body, version, []byte(noteName))
	}
	if err == nil {
		r := codec.NewReader(now.body)
		now.boot, now.partitions = n.folder.bootOf(r.Fixed()), partitions{}
		err = now.partitions.apply(now.body[len(now.body)-r.Len():], "")
	}
	if err != nil {
		return now, fmt.Errorf("%s: %w", n.folder.place, err)
	}
	return now, nil
}

// update appends what change writes, if anything, in one step with the reading that it was given.
func (n note) update(ctx context.Context, change func(noted, *codec.Writer) error) error {
	for {
		now, err := n.read(ctx)
		if err != nil {
			return err
		}
		w := codec.Writer(now.body)
		if err := change(now, &w); err != nil || len(w) == len(now.body) {
			return err
		}
		found, err := n.folder.save(ctx, noteName, codec.Seal(w, version, []byte(noteName)), now.etag)
		if err != nil {
			return fmt.Errorf("%s: %w", n.folder.place, err)
		} else if bytes.HasPrefix(found.body, w) { // others may have gone on from it
			return nil
		}
	}
}

func (n note) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	if err := b.Check(); err != nil {
		return store.Claim{}, err
	}
	c := store.Claim{Partition: b.Partition, Incarnation: b.Incarnation}
	err := n.update(ctx, func(now noted, w *codec.Writer) error {
		fence, _ := now.partitions[b.Partition].latest()
		raised, err := fence.Raise(b)
		if c.Boot = now.boot; raised != fence {
			writeFence(w, b.Partition, raised)
		}
		return err
	})
	if err != nil {
		return store.Claim{}, err
	}
	return c, nil
}

func (n note) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	if err := c.Check(b); err != nil {
		return err
	}
	return n.update(ctx, func(now noted, w *codec.Writer) error {
		writeEntries(w, c.Partition, entriesOf(b, nil))
		fence, _ := now.partitions[c.Partition].latest()
		return fence.Admit(now.boot, c)
	})
}

func (n note) Read(ctx context.Context, q store.Query) (store.Page, error) {
	if err := q.Check(); err != nil {
		return store.Page{}, err
	}
	now, err := n.read(ctx)
	if err != nil {
		return store.Page{}, err
	}
	pg, _ := now.partitions[q.Partition].find(q)
	pg.Boot = now.boot
	return pg, nil
}
