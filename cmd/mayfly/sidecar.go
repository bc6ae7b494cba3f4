package main

import (
	"context"
	"os"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// asSidecar runs a job on one host, and again whenever it fails. On every host it returns only when ctx is done:
// all the pods of a StatefulSet have the same containers, and one that exits takes its pod out of service.
func asSidecar(ctx context.Context, host string, job func() error, failed func(error)) error {
	own, err := os.Hostname()
	if err != nil {
		return err
	}
	for wait := time.Duration(0); own == host && clock.Sleep(ctx, wait); wait = 5 * time.Second {
		if err := job(); err != nil && ctx.Err() == nil {
			failed(err)
		}
	}
	<-ctx.Done()
	return nil
}
