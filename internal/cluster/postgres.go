package cluster

import (
	"fmt"

	"github.com/ferrybook/mayfly/store/postgres"
)

// checkMinorities returns an error if a PostgreSQL server is said to hold only a
// minority of any route's records, and has enough of the shards to hold more.
func (s *Settings) checkMinorities(shards int) error {
	held := map[string]int{}
	var minorities []string
	for n := range shards {
		url := s.storeURL(n)
		if storeKind(url) != "postgres" {
			continue
		}
		server, failover, err := postgres.Describe(url)
		if err != nil {
			return err
		}
		held[server]++
		if failover == postgres.Minority {
			minorities = append(minorities, server)
		}
	}
	for _, server := range minorities {
		if most := s.Replicas / 2; held[server] > most {
			return fmt.Errorf("%s has %d shards, and failover=minority allows it %d, since a route has %d nodes", server, held[server], most, s.Replicas)
		}
	}
	return nil
}

// pooledURL returns the store of one of so many shards, with its share of a PostgreSQL
// server's connections.
func (s *Settings) pooledURL(shard, shards int) string {
	url := s.storeURL(shard)
	if storeKind(url) != "postgres" {
		return url
	}
	own, _, _ := postgres.Describe(url) // checkMinorities has refused a malformed URL
	sharing := 0
	for n := range shards {
		server, _, _ := postgres.Describe(s.storeURL(n))
		if server == own {
			sharing++
		}
	}
	return postgres.SizePool(url, sharing)
}
