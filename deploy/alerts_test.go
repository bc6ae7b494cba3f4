package deploy_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// An alert on a metric that has been renamed never fires, and nobody notices.
func TestAlertsNameRealMetrics(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program, err := spawn.Build(t.Context(), t.TempDir())
	must(err)
	cluster, err := spawn.Start(t.Context(), spawn.Options{Program: program, Dir: t.TempDir(), Flags: []string{"--routes", "1"}})
	must(err)
	defer cluster.Stop()
	api, err := client.New(client.Config{Gateways: []string{cluster.URL()}})
	must(err)
	defer api.Close()
	_, err = api.Route("route-1").Sailing("morning").Open(t.Context(), 10)
	must(err)

	resp, err := http.Get(cluster.AdminURL() + "/metrics")
	must(err)
	defer resp.Body.Close()
	metrics, err := io.ReadAll(resp.Body)
	must(err)
	alerts, err := os.ReadFile("alerts.yml")
	must(err)
	for _, m := range regexp.MustCompile(`(mayfly_\w+)(?:\{(\w+))?`).FindAllStringSubmatch(string(alerts), -1) {
		series := `(?m)^` + m[1] + `[{ ]`
		if label := m[2]; label != "" {
			series += `.*\b` + label + `="`
		}
		if !regexp.MustCompile(series).Match(metrics) {
			t.Errorf("/metrics has no %s", strings.TrimSuffix(m[1]+" with the label "+m[2], " with the label "))
		}
	}
}
