package mayfly

import (
	"context"
	"fmt"
	"os"

	"github.com/ferrybook/mayfly/internal/host"
)

// Main is the whole of a worker program: it runs m on the nodes that the
// platform's payload names, and returns when they have all been handed over or
// fenced. If the payload is unusable it says why and exits with status 1.
func Main(m Machine) {
	if err := host.Serve(context.Background(), m); err != nil {
		fmt.Fprintln(os.Stderr, "mayfly worker:", err)
		os.Exit(1)
	}
}
