package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Each of the old folders holds a data folder, and what its cluster answered.
const (
	oldFolders  = "testdata/folders"
	answersFile = "answers.jsonl"
)

// keepHistory is the flag that keeps an old folder's log from being trimmed.
var keepHistory = []string{"--log-retention", "2000000h"}

// -record-folder pins what this version stores; there is no gain to measure. It is off because an old folder
// must never be recorded anew. Use it, by `make data-folder`, for a new format. See journal/formats.md.
var folderToRecord = flag.String("record-folder", "", "first record a new data folder of this `name`")

// An exchange is one call of the booking API.
type exchange struct {
	Method string          `json:"method"`
	Path   string          `json:"path"`
	Key    string          `json:"key,omitempty"`
	Body   json.RawMessage `json:"body,omitempty"`
	Status int             `json:"status"`
	Answer map[string]any  `json:"answer"`
}

// send returns the exchange with its answer, once that is decided.
func (c cluster) send(e exchange) exchange {
	c.t.Helper()
	var answer string
	eventually(c.t, e.Path+" is decided", func() bool {
		e.Status, answer = c.request(e.Method, c.URL()+"/v1/routes/"+e.Path, string(e.Body), "Idempotency-Key", e.Key)
		return e.Status < 500 && e.Status != 429
	})
	e.Answer = nil
	check(c.t, json.Unmarshal([]byte(answer), &e.Answer))
	delete(e.Answer, "title") // these are for people, and may be reworded
	delete(e.Answer, "detail")
	return e
}

// extends reports whether a JSON value is an old one, but for members that it adds.
func extends(now, old any) bool {
	switch old := old.(type) {
	case map[string]any:
		members, ok := now.(map[string]any)
		for name := range old {
			ok = ok && extends(members[name], old[name])
		}
		return ok
	case []any:
		elements, ok := now.([]any)
		ok = ok && len(elements) == len(old)
		for i := range old {
			ok = ok && extends(elements[i], old[i])
		}
		return ok
	}
	return reflect.DeepEqual(now, old)
}

// wantAgain repeats an exchange. A write must get its first answer. A read reflects
// later entries by now, and so may have a later index and time.
func (c cluster) wantAgain(old exchange) {
	c.t.Helper()
	now := c.send(old)
	if old.Method == "GET" {
		for _, name := range []string{"index", "at", "next"} {
			then, had := old.Answer[name].(float64)
			if later, _ := now.Answer[name].(float64); had && later >= then {
				now.Answer[name] = then
			}
		}
	}
	if now.Status != old.Status || !extends(now.Answer, old.Answer) {
		c.t.Errorf("%s %s %s was answered\n%d %.500s\nand is now answered\n%d %.500s",
			old.Method, old.Path, old.Key, old.Status, fmt.Sprint(old.Answer), now.Status, fmt.Sprint(now.Answer))
	}
}

func (c cluster) wantAllAgain(exchanges []exchange) {
	var callers sync.WaitGroup
	for some := range slices.Chunk(exchanges, 20) {
		callers.Go(func() {
			for _, e := range some {
				c.wantAgain(e)
			}
		})
	}
	callers.Wait()
}

// No answer depends on today's date: every hold had ended when the answers were recorded.
func TestOldDataFoldersGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	if *folderToRecord != "" {
		recordFolder(t, filepath.Join(oldFolders, *folderToRecord))
	}
	folders := must(os.ReadDir(oldFolders))
	for _, f := range folders {
		t.Run(f.Name(), func(t *testing.T) { openOldFolder(t, filepath.Join(oldFolders, f.Name())) })
	}
}

func openOldFolder(t *testing.T, old string) {
	var exchanges []exchange
	for line := range bytes.Lines(must(os.ReadFile(filepath.Join(old, answersFile)))) {
		var e exchange
		check(t, json.Unmarshal(line, &e))
		exchanges = append(exchanges, e)
	}
	dir := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(old, "data"))))
	// No route is asked for, so the old catalog must list them.
	c := beginIn(t, dir, spawn.Options{Flags: append([]string{"--routes", "0", "--shards", "5", "--random-kills", "0", "--store-latency", "0,0"}, keepHistory...)})
	check(t, c.WaitReady(deadline(t)))
	c.wantAllAgain(exchanges)

	// The route goes on from where it was, and this version's records beside the old
	// ones change none of the old answers.
	sailing := c.client().Route("route-1").Sailing(lastingSailing)
	before := must(sailing.Seats(deadline(t)))
	b := must(sailing.Hold(deadline(t), client.Hold{Count: 1, Customer: "newcomer"}))
	if b.Index <= before.Index || before.Map[b.Seats[0]-1] != '.' {
		t.Errorf("a new hold got %+v, after index %d and the map %s", b, before.Index, before.Map)
	}
	c.Kill()
	check(t, c.Restart(deadline(t)))
	c.wantAllAgain(slices.DeleteFunc(exchanges, func(e exchange) bool { return e.Method == "GET" }))
}
