package server

import (
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/loop/task"
)

// RoomPath is where a machine's `up` tells its keepers the room for moves on the cluster's shards, by number.
const RoomPath = "/v1/room"

// askRoom is the Room of [steward.Options]. An `up` that hangs must not keep records from being rebuilt, so it is not waited for long.
func (cfg Config) askRoom(ctx context.Context) map[int]int64 {
	free, _ := task.Await(ctx, func(done func(map[int]int64, error)) {
		go func() { done(cfg.room(ctx)) }()
	})
	return free
}

func (cfg Config) room(ctx context.Context) (free map[int]int64, _ error) {
	err := cfg.askUp(ctx, RoomPath, &free)
	return free, err
}

func (cfg Config) askUp(ctx context.Context, path string, answer any) error {
	client, err := httpjson.NewClient(cfg.LauncherSecurity)
	if err != nil || cfg.Up == "" {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return client.Get(ctx, cfg.Up, path, answer)
}
