package cluster

import (
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// latestShards is a [store.Shards] that follows changes to the cluster file.
type latestShards struct{ client atomic.Pointer[remote.Client] }

func (s *latestShards) set(cfg remote.Config) error {
	client, err := remote.Dial(cfg)
	if err != nil {
		return err
	}
	if old := s.client.Swap(client); old != nil {
		time.AfterFunc(2*store.Timeout, func() { old.Close() }) // once its calls have ended
	}
	return nil
}

func (s *latestShards) close() { s.client.Load().Close() }

func (s *latestShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.client.Load().Claim(shard, b, done)
}

func (s *latestShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	s.client.Load().Write(shard, c, b, done)
}

func (s *latestShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	s.client.Load().Read(shard, q, done)
}

func (s *latestShards) Count() int { return s.client.Load().Count() }
