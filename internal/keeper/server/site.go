package server

import (
	"encoding/json"

	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/directory"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
)

// A Site is the part of a Config that changes as machines come and go.
type Site struct {
	directory.Directory
	ShardZones []string          `json:"shard_zones,omitempty"`
	Launchers  []keeper.Launcher `json:"launchers"`
	Catalog    group.Placement   `json:"catalog"`
}

// At returns the configuration with a site's servers.
func (cfg Config) At(s Site) Config {
	cfg.Store.Shards, cfg.Mail.Servers, cfg.ShardZones, cfg.Launchers = s.Shards, s.Mailboxes, s.ShardZones, s.Launchers
	cfg.revision, cfg.catalog = s.Revision, &s.Catalog
	return cfg
}

// payload returns what every worker is told.
func (cfg Config) payload() (_ *invocation.Payload, err error) {
	p := &invocation.Payload{Version: invocation.Version, Bucket: cfg.Bucket, Revision: cfg.revision}
	if p.Store, err = json.Marshal(cfg.Store); err != nil {
		return nil, err
	}
	p.Mail, err = json.Marshal(cfg.Mail)
	return p, err
}
