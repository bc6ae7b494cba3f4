package remote

import (
	"context"
	"errors"

	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// voters is how many shards, from shard 0 on, [RunningInstance] asks. Every
// cluster has that many.
const voters = 5

// RunningInstance returns the instance of cfg.Cluster that a majority of its
// first shards belong to. It is for a client whose cfg.Instance may have ended.
func RunningInstance(ctx context.Context, cfg Config) (string, error) {
	c, err := Dial(cfg)
	if err != nil {
		return "", err
	}
	defer c.Close()
	answers := make(chan error, voters)
	for shard := range voters {
		c.Read(shard, store.Query{Partition: "$", KeysOnly: true}, func(_ store.Page, err error) { answers <- err })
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
		if votes[instance] > voters/2 {
			return instance, nil
		}
	}
	return "", why
}
