// Package directory tells running workers and library clients where the servers are, as machines come and go.
//
// They accept no connection, so the seeds post each change to every crew's lane, and repeat it.
// Nothing's safety rests on that: a shard answers only to its own number, and a worker that hears nothing is replaced.
package directory

import (
	"encoding/json"
	"sync"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/remote"
)

// A Directory has the addresses in one revision of the list of machines.
type Directory struct {
	Revision  uint64           `json:"revision"`
	Shards    []string         `json:"shards"` // as in [remote.Config]
	Mailboxes []natsbox.Server `json:"mailboxes"`
}

func address(c group.Crew) mailbox.Address { return mailbox.Address{Lane: c.Lane(), Name: "directory"} }

// Post sends the directory to some crews.
func (d Directory) Post(by mailbox.Sender, crews ...group.Crew) {
	letter, _ := json.Marshal(d) // which has only strings and numbers
	for _, c := range crews {
		by.Send(address(c), letter)
	}
}

// Apply gives the addresses to a post, and to a client of the shards unless that is nil.
func (d Directory) Apply(post *natsbox.Post, shards *remote.Client) {
	if post.SetServers(d.Mailboxes); shards != nil {
		shards.SetShards(d.Shards)
	}
}

// Follow calls take with each directory that is posted to a crew, if it is newer than a revision and all before it.
func Follow(post mailbox.Post, c group.Crew, revision uint64, take func(Directory)) (stop func()) {
	var mu sync.Mutex
	return post.Listen(address(c), func(letter []byte) {
		mu.Lock()
		defer mu.Unlock()
		if d := new(Directory); json.Unmarshal(letter, d) == nil && d.Revision > revision {
			revision = d.Revision
			take(*d)
		}
	})
}
