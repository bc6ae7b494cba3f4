package records

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/lsm"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// withLogs claims and opens every record, and returns once use has called done and all is stored.
func (b bed) withLogs(use func(as []*record.Access, logs []*wal.Log, done func())) {
	var claims []store.Claim
	for _, n := range b.group.Nodes() {
		claims = append(claims, b.claim(n))
	}
	each(b.Context(), b.shards, []int{0}, func(p Provisioner, _ int, end func(any)) {
		as, logs := make([]*record.Access, len(claims)), make([]*wal.Log, len(claims))
		var settle func()
		settle = func() {
			for _, l := range logs {
				if stored, _ := l.Stored(); stored != l.Version() {
					p.Loop.After(time.Millisecond, settle)
					return
				}
			}
			end(nil)
		}
		waiting := len(claims)
		for i, n := range b.group.Nodes() {
			as[i] = &record.Access{Loop: p.Loop, Shards: p.Shards, Logger: slog.Default(), Group: b.group, Self: n, Claim: claims[i], Meter: &mail.Meter{}}
			wal.Load(as[i], n, func(r wal.Record, _ error) {
				logs[i] = wal.Open(as[i], r, func() {})
				if waiting--; waiting == 0 {
					use(as, logs, settle)
				}
			})
		}
	})
}

// allLive is a registry in which no group has ended.
type allLive struct{}

func (allLive) Ask(asker *loop.Loop, _ group.ID, answer func(bool, *group.Placement)) {
	asker.Defer(func() { answer(true, nil) })
}

// rejoin has every record that is not trusted rejoin. It gives up if one says why the group waits.
func (b bed) rejoin() (trouble string) {
	b.withLogs(func(as []*record.Access, logs []*wal.Log, done func()) {
		waiting := 0
		for i, a := range as {
			if head := logs[i].Head(); head.Joined == head.Epoch(a.Claim.Boot) {
				continue
			}
			waiting++
			rejoin.Start(rejoin.Config{
				Record: a, Log: logs[i], Registry: allLive{}, Shelf: lsm.NewShelf(lsm.Config{Record: a}, state.Root{}),
				AwaitTurn: func(_ uint64, raise func()) { raise() },
				AdvanceTerm: func(n group.Node, term uint64) {
					if term > logs[n-1].Head().Term {
						logs[n-1].SetVote(term, 0)
					}
				},
				Damaged: func(group.Node) {}, Reached: func(string) {},
				Trouble: func(reason string) {
					if trouble == "" && reason != "" {
						trouble = reason
						done()
					}
				},
				Done: func() {
					if waiting--; waiting == 0 {
						done()
					}
				},
			})
		}
	})
	return trouble
}

// largeEntry is a size of which a log can hold six.
const largeEntry = wal.MaxTail/6 - 100

// withLargeSavedTail returns a group of suspects that have four large entries. The first has lost
// its disk, and has a saved tail of the entries from there up to last.
func withLargeSavedTail(t *testing.T, last uint64) bed {
	const shared = 4
	b := newBed(t, 5)
	var had wal.Mark
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, l := range logs {
			l.Join(2, 1) // the epoch of an earlier boot
			for i := range uint64(shared) {
				l.Append(i+1, wal.Entry{Term: 1, Data: make([]byte, largeEntry)})
			}
		}
		done()
	})
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].SetRoot(state.Root{LogIndex: shared, Term: 1})
		logs[0].Forget(shared)
		for i := uint64(shared); i < last; i++ {
			logs[0].Append(i+1, wal.Entry{Term: 1, Data: make([]byte, largeEntry)})
		}
		had = logs[0].Mark(wal.Mark{})
		done()
	})
	b.wipe(1)
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Remember(had, nil)
		done()
	})
	return b
}

// Bug A47. Only a worker's memory has the last entries. It begins within the other logs, whose snapshot is
// older. However much the two make, the group must not go on without some.
func TestASavedTailIsTakenWholeOrTheGroupWaits(t *testing.T) {
	for name, last := range map[string]uint64{"it fits": 6, "it does not": 7} {
		t.Run(name, func(t *testing.T) {
			b := withLargeSavedTail(t, last)
			stopped, trouble := b.inspect().Stopped(), b.rejoin()
			if stopped != (trouble != "") || stopped && last*largeEntry < wal.MaxTail {
				t.Fatalf("the nodes say %q, and an operator is offered a loss: %v", trouble, stopped)
			}
			want := last
			if stopped {
				b = b.succeed()
				b.rejoin()
				want = 4
			}
			for _, r := range b.inspect().Records {
				if !r.Trusted() || r.Last != want {
					t.Errorf("node %d goes on from entry %d, and not %d", r.Node, r.Last, want)
				}
			}
		})
	}
}

// Bug A47. The saved tail begins after an entry of term 2, where the disks have one of term 3. So their heads show no gap.
func TestASavedTailThatDoesNotJoinTheLogStopsTheGroup(t *testing.T) {
	b := newBed(t, 5)
	var had wal.Mark
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for _, l := range logs {
			l.Join(2, 4) // the epoch of an earlier boot
			l.Reset(state.Root{}, []wal.Entry{{Term: 1}, {Term: 3}})
		}
		done()
	})
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Reset(state.Root{LogIndex: 2, Term: 2}, []wal.Entry{{Term: 4}})
		had = logs[0].Mark(wal.Mark{})
		done()
	})
	b.wipe(1)
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Remember(had, nil)
		done()
	})
	if stopped, trouble := b.inspect().Stopped(), b.rejoin(); !stopped || trouble == "" {
		t.Fatalf("the nodes say %q, and an operator is offered a loss: %v", trouble, stopped)
	}
	if trouble := b.succeed().rejoin(); trouble != "" {
		t.Error(trouble)
	}
}

// Bug A48. The log and the saved tail make over 3 MB. But the saved tail's entries had reached no other disk, so nothing was acknowledged or lost.
func TestOneLostDiskStopsNoGroupHoweverLargeItsSavedTail(t *testing.T) {
	if trouble := withLargeSavedTail(t, 7).rejoin(); trouble != "" {
		t.Error(trouble)
	}
}

// Bug A48. The log and the saved tail make 5 MB, which no write holds. A disk that is lost later is refilled with that too.
func TestALogThatNoWriteHoldsIsTakenAndCopied(t *testing.T) {
	const last = 10
	b := withLargeSavedTail(t, last)
	for range 2 {
		if b.inspect().Stopped() {
			t.Fatal("an operator is offered a loss")
		}
		if trouble := b.rejoin(); trouble != "" {
			t.Fatal(trouble)
		}
		b.withLogs(func(as []*record.Access, logs []*wal.Log, done func()) {
			for i, l := range logs {
				if head := l.Head(); head.Joined != head.Epoch(as[i].Claim.Boot) || head.Last != last || l.Tail() <= store.MaxBatch {
					t.Errorf("node %d has %d bytes, and the head %+v", i+1, l.Tail(), head)
				}
			}
			done()
		})
		b.wipe(2)
	}
}

// Bug S50. Such a log is lost in its turn, while the other disks go back unseen. Only a worker's memory has its end.
func TestALogThatNoWriteHoldsLeavesASavedTail(t *testing.T) {
	const last = 10
	for name, c := range map[string]struct{ others, want uint64 }{
		"the others are as before": {others: 4, want: last},
		"they are older still":     {others: 1, want: 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := withLargeSavedTail(t, last)
			b.rejoin()
			var had wal.Mark
			b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
				had = logs[0].Mark(wal.Mark{})
				for _, l := range logs[1:] {
					l.Join(2, l.Head().Term) // the epoch of an earlier boot
					l.Append(c.others, l.Entry(c.others))
				}
				done()
			})
			b.wipe(1)
			b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
				logs[0].Remember(had, nil)
				done()
			})
			if stopped, trouble := b.inspect().Stopped(), b.rejoin(); stopped != (c.want == 0) || stopped != (trouble != "") {
				t.Errorf("the nodes say %q, and an operator is offered a loss: %v", trouble, stopped)
			}
			for _, r := range b.inspect().Records {
				if r.Trusted() && r.Last != c.want {
					t.Errorf("node %d goes on from entry %d, and not %d", r.Node, r.Last, last)
				}
			}
		})
	}
}

// Bug A47. Two workers leave saved tails. The first led term 3 unheard. The second's begins after an entry
// of term 2, which the disks have and the first had replaced, and has what was committed in term 4.
func TestAnOlderSavedTailDoesNotShutOutANewerOne(t *testing.T) {
	b := newBed(t, 5)
	var had [2]wal.Mark
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		for i, l := range logs {
			l.Join(2, 4) // the epoch of an earlier boot
			l.Append(1, wal.Entry{Term: 1})
			if i > 0 {
				l.Append(2, wal.Entry{Term: 2})
			}
		}
		done()
	})
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Append(2, wal.Entry{Term: 3})
		logs[1].Append(3, wal.Entry{Term: 4})
		logs[1].SetRoot(state.Root{LogIndex: 2, Term: 2})
		logs[1].Forget(2)
		had[0], had[1] = logs[0].Mark(wal.Mark{}), logs[1].Mark(wal.Mark{})
		done()
	})
	b.wipe(1)
	b.wipe(2)
	b.withLogs(func(_ []*record.Access, logs []*wal.Log, done func()) {
		logs[0].Remember(had[0], nil)
		logs[1].Remember(had[1], nil)
		done()
	})
	if trouble := b.rejoin(); trouble != "" {
		t.Error(trouble)
	}
	for _, r := range b.inspect().Records {
		if r.Last != 3 || r.LastTerm != 4 {
			t.Errorf("node %d (trusted: %v) has a log up to entry %d of term %d", r.Node, r.Trusted(), r.Last, r.LastTerm)
		}
	}
}
