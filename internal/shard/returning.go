package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/store"
)

// ReturningPath, followed by a shard's number and the query began=TIME, is where
// Config.Admin says whether a disk that was last started at that time may serve. It
// answers with its objection, which is empty if the disk may.
const ReturningPath = "/v1/returning/"

// awaitAdmission waits while the shard's disk is from before a loss was accepted, and
// could undo what came after. It asks while the shard is not serving, so of several
// such disks none counts on another.
func awaitAdmission(ctx context.Context, cfg Config) error {
	if _, err := os.Stat(cfg.Accepted); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	admin, err := httpjson.NewClient(cfg.ControlSecurity.Client())
	if err != nil {
		return err
	}
	defer admin.Close()
	var complained time.Time
	for wait := 20 * time.Millisecond; ; wait = min(2*wait, lastAsk) {
		objection, err := askAdmission(ctx, admin, cfg)
		if err == nil && objection == "" {
			return nil
		}
		if time.Since(complained) > complainEvery && (err == nil || wait == lastAsk) {
			slog.Error("the shard stays down", "shard", cfg.Number, "cause", objection, "err", err)
			complained = time.Now()
		}
		explainWhile(ctx, cfg, cmp.Or(objection, "it is asking whether its disk may serve"), func() { sleep(ctx, wait) })
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func askAdmission(ctx context.Context, admin *httpjson.Client, cfg Config) (objection string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 40*store.Timeout)
	defer cancel()
	last, err := LastUse(ctx, cfg)
	if err != nil || last.Began == 0 {
		return "", err
	}
	err = admin.Get(ctx, cfg.Admin, fmt.Sprint(ReturningPath, cfg.Number, "?began=", last.Began), &objection)
	return objection, err
}
