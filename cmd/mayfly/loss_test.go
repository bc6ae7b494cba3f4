package main

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// Bug K202.
func TestAcceptLossFailsWhileARouteIsUndecided(t *testing.T) {
	for _, yes := range []bool{false, true} {
		for _, losses := range [][]admin.Loss{nil, {{Route: "route-2"}}} {
			var out strings.Builder
			err := printLosses(&out, admin.Losses{Losses: losses, Undecided: []string{"route-1"}}, yes)
			if err == nil || strings.Contains(out.String(), "no loss") {
				t.Errorf("with --yes=%v and the losses %v, it ends with %v after:\n%s", yes, losses, err, &out)
			}
		}
	}
}
