package streamapi

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

// A TTL runs only while some gateway reaches the stream's group. So each gateway greets the groups that have one, unless another just has.
const (
	greetEvery = 500 * time.Millisecond
	lookEvery  = 2 * time.Second // at a group that had no TTL
)

var greeting = (&streams.Op{Verb: streams.Greet}).AppendTo(nil)

// greet goes on until ctx is done.
func (s *server) greet(ctx context.Context) {
	var all sync.WaitGroup
	for i := range s.groups {
		all.Go(func() { s.groups[i].keepGreeting(ctx) })
	}
	all.Wait()
}

func (g *group) keepGreeting(ctx context.Context) {
	for watched := true; ctx.Err() == nil; {
		began := time.Now()
		switch verdict, err := g.greetIfWanted(ctx); {
		case err == nil:
			watched = verdict != streams.Missing
		case err == errNoGroup, errors.Is(err, groupclient.ErrAsleep):
			watched = false
		}
		if !watched {
			select {
			case <-ctx.Done():
			case <-g.created:
				watched = true
			case <-time.After(lookEvery):
			}
		}
		if left := greetEvery - time.Since(began); left > 0 {
			clock.Sleep(ctx, left)
		}
	}
}

func (g *group) greetIfWanted(ctx context.Context) (streams.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	query := state.Command{Scope: streams.Scope, Body: streams.Query{Kind: streams.Unheard}.Encode()}
	o, err := g.call(ctx, mail.Request{Verb: mail.Read, Command: query, Recheck: true, End: mail.AnyEnd})
	if err != nil {
		return 0, err
	}
	a, err := streams.DecodeAnswer(o.Answer)
	if err == nil && a.Verdict == streams.Done {
		_, err = g.write(ctx, greeting, mail.Request{Recheck: true, End: mail.AnyEnd}) // a call would keep its place from sleepers
	}
	return a.Verdict, err
}

// noteCreation has the group looked at soon, since it may have a TTL now.
func (g *group) noteCreation() {
	select {
	case g.created <- struct{}{}:
	default:
	}
}
