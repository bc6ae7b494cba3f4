package mail

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A faulty program panics in every group. A report that does not fit a letter is dropped,
// and its worker is then taken for dead.
func TestAReportOfManyPanicsFitsALetter(t *testing.T) {
	p := state.Panic{Scope: strings.Repeat("s", 64), ID: strings.Repeat("i", 64), Index: 1e6, Cause: "runtime error: invalid memory address or nil pointer dereference"}
	node := NodeReport{Group: 1e19, Incarnation: 100, Role: Leader, Term: 100, Commit: 1e6, Serving: true, Version: 1, Newest: 1, Panics: 1, LastPanic: p.Error()}
	report := &Report{Nodes: slices.Repeat([]NodeReport{node}, group.MaxNodesPerWorker)}
	report.Abridge()
	if size := len(Encode(report)); size > mailbox.MaxLetter {
		t.Errorf("the report takes %d bytes, and a letter holds %d", size, mailbox.MaxLetter)
	}
}
