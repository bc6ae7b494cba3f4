package prefill

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/courier"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/remote"
)

// Cluster fills routes of the cluster that runs in a data folder, to size bytes a
// node, and waits until they answer again.
func Cluster(ctx context.Context, dir string, names []string, size int, progress io.Writer) error {
	card, err := datadir.ReadCard(dir)
	if err != nil {
		return fmt.Errorf("no cluster has run in %s: %w", dir, err)
	}
	post, err := natsbox.Dial(card.Mail)
	if err != nil {
		return err
	}
	defer post.Close()
	shards, err := remote.Dial(card.Store)
	if err != nil {
		return err
	}
	defer shards.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	carrier := courier.NewClient(ctx, post, 1)
	list := catalog.NewClient(carrier, catalog.Config{NodesPerWorker: card.NodesPerWorker})
	var routes []group.Group
	for _, name := range names {
		g, err := list.Lookup(ctx, name)
		if err != nil {
			return fmt.Errorf("look up %s in the cluster of %s: %w", name, dir, err)
		}
		if !slices.ContainsFunc(routes, func(other group.Group) bool { return other.Number == g.Number }) {
			routes = append(routes, g)
		}
	}

	began := time.Now()
	tell := func(format string, args ...any) {
		fmt.Fprintf(progress, "%5.1fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	past, err := Invent(ctx, size, 1, began)
	if err != nil {
		return err
	}
	tell("made a past of %d sailings and %d writes, which takes %.1f MB", past.Sailings, past.Commands, float64(past.Stored)/1e6)
	if err := Routes(ctx, shards, routes, past, func(g group.Group) { tell("filled %s", g.Name) }); err != nil {
		return err
	}
	for _, g := range routes {
		if err := confirm(ctx, carrier, g, past); err != nil {
			return fmt.Errorf("%s after the fill: %w", g.Name, err)
		}
	}
	tell("the filled routes answer")
	return nil
}

// confirm waits for a route to answer a read that reflects the past.
func confirm(ctx context.Context, carrier *courier.Client, g group.Group, past *Past) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		o, err := carrier.Do(ctx, g, mail.Request{Verb: mail.Read, Command: state.Command{Scope: Sailing(1)}})
		switch {
		case err == nil && o.Index < uint64(past.Commands):
			return fmt.Errorf("its log ends at index %d", o.Index)
		case err == nil, ctx.Err() != nil:
			return err
		}
		time.Sleep(retryAfter)
	}
}
