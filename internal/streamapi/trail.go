package streamapi

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/streams"
)

// maxGivenUp leaves a trail room for every batch and long append that can be waited for, and for the last that was carried out.
const maxGivenUp = streams.MaxTrail - window - maxWaiting/maxInline - 1

// A trail is the gateway's side of a [streams.Trail].
type trail struct {
	mu      sync.Mutex
	sent    uint64
	waiting []streams.Link
	ended   []streams.Link // the last that was carried out, if any, and some that were given up since
	reached uint64         // that one's number
}

// extend returns the links for another command.
func (t *trail) extend() []streams.Link {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent++
	t.waiting = append(t.waiting, streams.Link{Number: t.sent, Nonce: chance.Source{}.Uint64() >> 32})
	return slices.Concat(t.ended, t.waiting)
}

func (t *trail) end(own streams.Link, carriedOut bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = slices.DeleteFunc(t.waiting, func(l streams.Link) bool { return l == own })
	if own.Number < t.reached {
		return
	}
	if carriedOut {
		later := slices.DeleteFunc(t.ended, func(l streams.Link) bool { return l.Number < own.Number })
		t.reached, t.ended = own.Number, append(later[:min(len(later), maxGivenUp)], own)
	} else if len(t.ended) <= maxGivenUp {
		t.ended = append(t.ended, own)
	}
}

// traced is command for ops that would take effect twice if this gateway were resumed from an image of its memory.
func (g *group) traced(ctx context.Context, body []byte, ops int) ([]streams.Result, error) {
	links := g.trail.extend()
	trace := streams.Op{Verb: streams.Trace, Trail: streams.Trail{Sender: g.server.sender, Links: links}}
	results, err := g.command(ctx, trace.AppendTo(body), ops+1)
	if err == nil && results[ops].Verdict == streams.Twinned {
		g.server.resumed()
		err = errUnavailable
	}
	if g.trail.end(links[len(links)-1], err == nil); err != nil {
		return nil, err
	}
	return results[:ops], nil
}
