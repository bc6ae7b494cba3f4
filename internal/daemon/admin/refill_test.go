package admin

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Operators' own scripts let the old disk go, and take the next, when this sum is 0.
func TestTheMetricsShowADiskRefilledOnlyWhenEveryNodeIsWell(t *testing.T) {
	const sum = `awk '/^mayfly_(nodes.role="(recovering|absent)"|nodes_troubled|routes_down|catalog_nodes_unwell|keepers_unreachable)/ {n += $2} END {print n}'`
	for name, test := range map[string]struct {
		role                  mail.Role
		down, troubled        keeper.Cause
		silentKeepers         int
		catalogUnwell, unheld int
		doubted               unproven
		over                  bool
	}{
		"all is well":              {role: mail.Follower, over: true},
		"it is refilling":          {role: mail.Recovering},
		"it has no worker":         {role: keeper.Absent},
		"it cannot write":          {role: mail.Follower, troubled: keeper.ShardSilent},
		"there is no news":         {role: mail.Follower, down: keeper.Unheard},
		"no keeper answers":        {role: mail.Follower, silentKeepers: 1},
		"the catalog is refilling": {role: mail.Follower, catalogUnwell: 1},               // bug K11
		"no keeper has its bucket": {role: mail.Follower, unheld: 1},                      // bug K12
		"its disk is in doubt":     {role: mail.Follower, doubted: unproven{ofRoutes: 1}}, // bug Z2
		"the catalog's is":         {role: mail.Follower, doubted: unproven{ofCatalog: 1}},
	} {
		summary := keeper.Summary{
			Listed: 1, Groups: 1 - test.unheld, CatalogWell: 5 - test.catalogUnwell,
			Nodes: map[mail.Role]int{keeper.Absent: 0, mail.Recovering: 0, mail.Follower: 3, mail.Leader: 1},
			Down:  map[keeper.Cause]int{test.down: 1}, Troubled: map[keeper.Cause]int{test.troubled: 1},
		}
		summary.Nodes[test.role]++
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) {
			series(ch).keepers([]reply[keeper.Summary]{{value: summary}}, 1+test.silentKeepers, test.doubted, service{})
		}))
		families, _ := registry.Gather()
		var metrics bytes.Buffer
		for _, f := range families {
			expfmt.MetricFamilyToText(&metrics, f)
		}
		cmd := exec.CommandContext(t.Context(), "sh", "-c", sum)
		cmd.Stdin = &metrics
		out, err := cmd.Output()
		shown := strings.Fields(string(out))
		if err != nil || len(shown) == 0 || (shown[len(shown)-1] == "0") != test.over {
			t.Errorf("%s: it shows %q (%v)", name, out, err)
		}
	}
}
