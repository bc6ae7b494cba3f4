package api

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

// -rewrite saves typing the answers, and is off because the scripts then check nothing. Use it after a
// deliberate change of the API, and read the diff. It has no gain to measure, and no journal entry.
var rewrite = flag.Bool("rewrite", false, "write the answers into the scripts in testdata")

// TestScripts plays testdata/*.txt. A line is a request as Caller.Call takes it,
// "upgrade", "pass MS", "trim INDEX" or a comment. $1 is the first hold's booking, and so on. Indented lines are the answers.
func TestScripts(t *testing.T) {
	scripts, _ := filepath.Glob("testdata/*.txt")
	for _, path := range scripts {
		for _, http2 := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/http2=%t", filepath.Base(path), http2), func(t *testing.T) {
				want, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				got := play(t, string(want), http2)
				if *rewrite {
					os.WriteFile(path, []byte(got), 0o644)
				} else if got != string(want) {
					t.Errorf("the answers differ; run with -rewrite and read the diff. They were:\n%s", got)
				}
			})
		}
	}
}

func play(t *testing.T, script string, http2 bool) string {
	cluster := ledgertest.New("r")
	c := newCaller(t, cluster, auth.Security{}, http2)
	var out strings.Builder
	var held []string
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		out.WriteString(line)
		var n int64
		if _, err := fmt.Sscanf(line, "pass %d", &n); err == nil {
			cluster.Pass(n)
		} else if _, err := fmt.Sscanf(line, "trim %d", &n); err == nil {
			cluster.Trim("r", uint64(n))
		} else if line == "upgrade\n" {
			cluster.Upgrade()
		} else if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			status, _, body := c.Call(strings.NewReplacer(held...).Replace(line))
			if _, rest, found := strings.Cut(string(body), `"booking":"`); found && status == 201 {
				held = append(held, fmt.Sprint("$", len(held)/2+1), rest[:strings.Index(rest, `"`)])
			}
			fmt.Fprintf(&out, "  %d %s", status, strings.ReplaceAll(string(body), `{"index"`, "\n      {\"index\""))
		}
	}
	return strings.ReplaceAll(out.String(), " \n      ", " ")
}
