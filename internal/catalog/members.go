package catalog

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// The catalog holds the list of the cluster's machines as one value, which is replaced on condition of its revision.
// What a command does can never change, so the rules for changing the list are the clients', in package members.

const (
	keyMembers   = "members"
	queryMembers = "\x00" + keyMembers // and then the revision that the asker has
)

// ErrClosed refuses to put a record on a shard that is draining or gone.
var ErrClosed = errors.New("a shard that is draining takes no new record, and there are too few others")

var errMembersChanged = errors.New("the list of machines has changed meanwhile")

// storedMembers is that value, and the body of opMembers.
type storedMembers struct {
	revision uint64
	closed   []int  // the shards that get no new record
	list     []byte // a members.List, as deflated JSON
}

func (s storedMembers) encode() []byte {
	var w codec.Writer
	w.Uint(s.revision)
	writeInts(&w, s.closed)
	w.Bytes(s.list)
	return w
}

func decodeMembers(data []byte) (storedMembers, error) {
	if len(data) == 0 {
		return storedMembers{}, nil
	}
	r := codec.NewReader(data)
	return storedMembers{r.Uint(), readInts(&r), r.Bytes()}, r.Err()
}

func packMembers(l members.List) (storedMembers, error) {
	s := storedMembers{revision: l.Revision}
	for n, shard := range l.Shards() {
		if shard.Draining {
			s.closed = append(s.closed, n)
		}
	}
	var packed bytes.Buffer
	w, err := flate.NewWriter(&packed, flate.DefaultCompression)
	if err == nil {
		err = errors.Join(json.NewEncoder(w).Encode(l), w.Close())
	}
	s.list = packed.Bytes()
	return s, err
}

func (s storedMembers) unpack() (l members.List, err error) {
	err = json.NewDecoder(flate.NewReader(bytes.NewReader(s.list))).Decode(&l)
	return l, err
}

func readMembers(tx state.Tx) storedMembers {
	stored, _ := tx.Get(keyMembers)
	s, _ := decodeMembers(stored) // applyMembers has decoded it before
	return s
}

// closedShards returns those on which no command may put a record. Its sender may not have heard.
func closedShards(tx state.Tx) []int { return readMembers(tx).closed }

func applyMembers(tx state.Tx, command []byte) error {
	next, err := decodeMembers(command[1:])
	if err != nil {
		return err
	}
	//guard:late-change-to-machines-is-refused false
	if next.revision != readMembers(tx).revision+1 {
		return errMembersChanged
	}
	tx.Put(keyMembers, next.encode())
	return nil
}

// answerMembers answers with nothing if the asker has the list already.
func answerMembers(tx state.Tx, known []byte) []byte {
	r := codec.NewReader(known)
	if s := readMembers(tx); s.revision > r.Uint() {
		return s.encode()
	}
	return nil
}

// Members reads the list of the cluster's machines. Its Revision is 0 until `up` has given
// the catalog one, which it does before it creates any route. The caller must not change it.
func (c *Client) Members(ctx context.Context) (members.List, error) {
	query := codec.Writer(queryMembers)
	query.Uint(c.KnownMembers().Revision)
	answer, err := c.call(ctx, mail.Read, state.Command{Scope: scope, Body: query})
	if err != nil {
		return members.List{}, fmt.Errorf("read the catalog: %w", err)
	}
	stored, err := decodeMembers(answer)
	if err != nil || stored.revision == 0 {
		return c.KnownMembers(), err
	}
	l, err := stored.unpack()
	if err != nil {
		return members.List{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.Revision > c.members.Revision {
		c.members = l
	}
	return c.members, nil
}

// KnownMembers returns what Members last did, without asking anyone.
func (c *Client) KnownMembers() members.List {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.members
}

// ChangeMembers changes the list of machines, and returns it as it then is. If a rival comes
// first, change is called again. Its error is returned as it is, and nothing has changed then.
func (c *Client) ChangeMembers(ctx context.Context, change func(*members.List) error) (members.List, error) {
	for {
		listed, err := c.Members(ctx)
		if err != nil {
			return listed, err
		}
		next := listed.Clone()
		if err := change(&next); err != nil {
			return listed, err
		}
		if next.Cluster, next.Revision = listed.Cluster, listed.Revision; reflect.DeepEqual(next, listed) {
			return listed, nil
		}
		next.Cluster, next.Revision = c.cfg.Cluster, listed.Revision+1
		stored, err := packMembers(next)
		if err != nil {
			return listed, err
		}
		command := slices.Concat([]byte{byte(opMembers)}, stored.encode())
		if len(command) > state.MaxBody {
			return listed, fmt.Errorf("a list of %d machines does not fit in the catalog", len(next.Machines))
		}
		switch err := c.write(ctx, command); {
		case err == nil:
			return next, nil
		case !errors.Is(err, errMembersChanged):
			return listed, err
		}
	}
}

// sites returns where the shards are. Config says so only for a cluster that no `up` runs.
func (c *Client) sites() []site {
	shards := c.KnownMembers().Shards()
	if len(shards) < len(c.cfg.ShardHosts) {
		shards = make([]members.Shard, len(c.cfg.ShardHosts))
		for n, host := range c.cfg.ShardHosts {
			if shards[n].Host = host; n < len(c.cfg.ShardZones) {
				shards[n].Zone = c.cfg.ShardZones[n]
			}
		}
	}
	sites := make([]site, len(shards))
	for n, at := range members.SitesOf(shards, c.cfg.Databases) {
		sites[n] = site{zone: at.Zone, host: at.Host}
	}
	return sites
}

// close marks some of a creation's sites, and returns ErrClosed if too few are left.
func (c creation) close(shards []int) error {
	open := len(c.sites)
	for _, n := range shards {
		if n < len(c.sites) && !c.sites[n].closed {
			c.sites[n].closed = true
			open--
		}
	}
	if open < c.replicas {
		return ErrClosed
	}
	return nil
}
