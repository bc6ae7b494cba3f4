package deploy_test

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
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

// One backup is dated a week ahead, and those after it stop within the hour.
func TestABackupWithAFutureDateSilencesNoAlert(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs promtool")
	}
	alerts, err := filepath.Abs("alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	test := exec.Command("promtool", "test", "rules", "/dev/stdin")
	test.Stdin = strings.NewReader(`
rule_files: [` + strconv.Quote(alerts) + `]
evaluation_interval: 30m
tests:
  - interval: 1m
    input_series:
      - {series: mayfly_backup_timestamp_seconds, values: 1 604800 120+60x58 3600x1700}
      - {series: mayfly_backup_interval_seconds, values: 60x1760}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"MayflyBackup.*"}) or vector(0)', eval_time: 1h, exp_samples: [{value: 0}]}
      - {expr: 'count(ALERTS{alertname=~"MayflyBackup.*"}) or vector(0)', eval_time: 2h, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="MayflyBackupIsOld"})', eval_time: 28h, exp_samples: [{value: 1}]}
`)
	if out, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
