package main

import (
	"context"
	"io"

	"github.com/ferrybook/mayfly/internal/cluster"
)

func bookFirstSeat(ctx context.Context, w io.Writer, info cluster.Info) {}
