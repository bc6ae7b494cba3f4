package records

import (
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// Bug XB7. Five suspects have the first entry of a term, 0, and then an entry for each letter. One that is "-" has lost its disk.
func TestSuspectsTakeTheBranchThatMayBeCommittedOrWait(t *testing.T) {
	for had, want := range map[string]string{
		"0x 0x 0x 0yy 0yy":    "0x",
		"0xxx 0y 0y 0y -":     "0y",
		"0x 0yy 0yy 0yy 0":    "0yy",
		"0xx 0xx 0xx 0xyy 0z": "0xx",
		"0x 0x - 0yy 0yy":     "",
		"0x 0x 0 0yy 0yy":     "",
	} {
		t.Run(had, func(t *testing.T) {
			b := newBed(t, 5)
			b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
				for n, log := range strings.Fields(had) {
					logs[n].Join(2, 1) // the epoch of an earlier boot
					for i := range log {
						logs[n].Append(uint64(i+1), wal.Entry{Term: 1, Data: []byte{log[i]}})
					}
				}
				done()
			})
			for n, log := range strings.Fields(had) {
				if log == "-" {
					b.wipe(group.Node(n + 1))
				}
			}
			if trouble := b.rejoin(); (trouble == mail.Forked) != (want == "") {
				t.Fatalf("the nodes say %q", trouble)
			}
			inv := b.inspect()
			if inv.NoteFork(1, inv.Records[0].Incarnation); inv.Stopped() != (want == "") {
				t.Errorf("on a node's word of a fork, an operator is offered a loss: %v", inv.Stopped())
			}
			if want == "" {
				b.succeed().rejoinsAt(3)
				return
			}
			b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
				for n, l := range logs {
					got := ""
					for i := range l.Head().Last {
						got += string(l.Entry(i + 1).Data)
					}
					if got != want {
						t.Errorf("node %d has rejoined with %s", n+1, got)
					}
				}
				done()
			})
		})
	}
}
