package server

import (
	"context"
	"errors"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// readRegistry is the Registry of [keeper.Options].
func (p *process) readRegistry(done func(live []group.Group, err error)) {
	go func() {
		live, err := p.liveGroups()
		p.runner.Post(func() { done(live, err) })
	}()
}

func (p *process) liveGroups() ([]group.Group, error) {
	c := p.registry.Load()
	if c == nil {
		return nil, errors.New("the keeper is starting")
	}
	ctx, cancel := context.WithTimeout(context.Background(), store.Timeout)
	defer cancel()
	//guard:registry-reads-the-catalog c.Confirmed(ctx) => c.Entries(), ctx.Err()
	entries, err := c.Confirmed(ctx)
	return catalog.Groups(entries, catalog.Live), err
}
