package remote

import (
	"context"
	"errors"

	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// enoughVotes is a majority of the fewest shards that a cluster can have.
const enoughVotes = 3

// RunningInstance returns an instance of cfg.Cluster that three of its shards
// belong to. It is for a client whose cfg.Instance may have ended.
func RunningInstance(ctx context.Context, cfg Config) (string, error) {
	c, err := Dial(cfg)
	if err != nil {
		return "", err
	}
	defer c.Close()
	voters := c.Count()
	answers := make(chan error, voters)
	for shard := range voters {
		c.Read(shard, store.Counter(store.Public), func(_ store.Page, err error) { answers <- err })
	}

	votes, why := map[string]int{}, errors.New("too few of the cluster's shards answer")
	for range voters {
		select {
		case err = <-answers:
		case <-ctx.Done():
			return "", ctx.Err()
		}
		if mismatch, ok := errors.AsType[*protocol.MismatchError](err); ok {
			why = mismatch
		}
		instance := cfg.Instance
		if other, ok := errors.AsType[*wire.OtherInstanceError](err); ok {
			instance = other.Running
		} else if err != nil {
			continue
		}
		votes[instance]++
		if votes[instance] >= enoughVotes {
			return instance, nil
		}
	}
	return "", why
}
