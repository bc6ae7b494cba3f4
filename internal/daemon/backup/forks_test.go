package backup

import (
	"context"
	"net"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
)

// silentShards time out on every read.
type silentShards struct{ store.Shards }

func (silentShards) Count() int { return 5 }

func (silentShards) Read(_ int, _ store.Query, done func(store.Page, error)) {
	go done(store.Page{}, context.DeadlineExceeded)
}

func TestForksAreNotTakenForPausedIfTheirGroupsCannotBeLookedUp(t *testing.T) {
	t.Parallel()
	silent := golden.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	card := datadir.Card{Cluster: "cluster", Mail: natsbox.Config{Servers: []natsbox.Server{{URL: silent.Addr().String()}}}}
	card.Store.Instance = "instance"
	golden.Must(natsbox.Dial(card.Mail.In(card.Store.Instance))).Close()
	if sure, err := withoutForks(t.Context(), card, silentShards{}, func() error { return nil }); sure || err != nil {
		t.Errorf("it is sure that no fork was made: %v", err)
	}
}
