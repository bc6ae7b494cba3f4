package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// Bug K116. To the store, each disk looks as if its last commit had been torn by a power cut.
func TestLogsThatLoseTheirLastCommitSellNothing(t *testing.T) {
	t.Parallel()
	const customer = "the last customer"
	c := start(t, "--routes", "1")
	sailing := c.client().Route("route-1").Sailing("noon")
	must(sailing.Open(deadline(t), 10, client.WithKey("open")))
	must(sailing.Hold(deadline(t), client.Hold{Seats: []int{1}, Customer: customer}))
	c.Kill()
	damaged := 0
	for _, path := range must(filepath.Glob(filepath.Join(c.Dir, "store-*", "*.log"))) {
		log := must(os.ReadFile(path))
		if at := bytes.Index(log, []byte(customer)); at >= 0 {
			clear(log[at:])
			check(t, os.WriteFile(path, log, 0o600))
			damaged++
		}
	}
	if damaged < 3 {
		t.Fatalf("the hold is in %d logs", damaged)
	}
	check(t, c.BeginAgain())
	c.says("the shard's disk is behind")
	c.waitsForDisks("$catalog")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if err := c.holdSeat(ctx, "route-1", "eve"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("another hold of the seat got %v", err)
	}
}
