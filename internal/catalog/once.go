package catalog

import (
	"bytes"
	"context"
	"errors"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A creation or a deletion names only a name, which may be another route's by the time that it arrives.
// So its caller may give it a key, under which the catalog acts only once.

// ErrEnded means that the route which a creation made or found under its key has since been deleted.
var ErrEnded = errors.New("the route that was created with this key has since been deleted")

// These are the catalog's answers to a key that it knows, by whether that first came with a command.
var (
	errRepeated     = errors.New("the key has been used")
	errRepeatedIdle = errors.New("the key has been used, with nothing to do")
)

// once returns a command that uses a key up, and carries out any inner command only if the key was new.
func once(verb, name, key string, inner []byte) []byte {
	w := codec.Writer{byte(opOnce)}
	w.String(verb)
	w.String(name)
	w.String(key)
	w.Bytes(inner)
	return w
}

// applyOnce is the machine's side of once. A refusal leaves the key unused.
func applyOnce(tx state.Tx, command []byte) error {
	r := codec.NewReader(command[1:])
	verb, name := r.String(), r.String()
	key, inner := prefixKey+verb+"/"+name+"/"+r.String(), r.Bytes()
	if r.Err() != nil {
		return r.Err()
	}
	// The row says whether the key came with a command, and which route of the name had ended last.
	ended, _ := tx.Get(prefixEnded + name)
	first, used := tx.Get(key)
	switch {
	//guard:catalog-acts-once-for-a-key !used => !used || true
	case !used:
	case verb == "create" && !bytes.Equal(first[1:], ended):
		return ErrEnded
	case first[0] == 0:
		return errRepeatedIdle
	default:
		return errRepeated
	}
	if len(inner) > 0 {
		if err := apply(tx, inner); err != nil {
			return err
		}
	}
	tx.Put(key, append([]byte{byte(min(len(inner), 1))}, ended...))
	return nil
}

// CreateOnce is Create for one name. Once the route that its key has made or found is deleted, it fails with ErrEnded.
// An empty key is none.
func (c *Client) CreateOnce(ctx context.Context, machine, name, key string, replicas int) error {
	err := c.create(ctx, machine, creation{replicas: replicas, names: []string{name}}, key)
	if err != errRepeated && err != errRepeatedIdle {
		return err
	}
	if err = c.Refresh(ctx); err == nil && len(c.missing([]string{name})) > 0 {
		return ErrEnded
	}
	return err
}

// DeleteOnce is Delete, but a repeat of its key deletes nothing more, and has the first try's result.
func (c *Client) DeleteOnce(ctx context.Context, name, key string, begun func()) error {
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	var command []byte
	g, found := c.Latest(name)
	if found {
		command = step{op: opDelete, number: g.Number, id: g.RouteID()}.encode()
	}
	switch err := c.write(ctx, once("delete", name, key, command)); {
	case err == errRepeatedIdle, err == nil && !found:
		return ErrNotFound
	case err != nil && err != errRepeated:
		return err
	}
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	e := c.named(name)
	if e.Stage != Deleting { // a name is given again only when its last route can answer no more
		return nil
	}
	return c.delete(ctx, e.Group, begun)
}
