package keeper

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/mailbox"
)

// A registryRig is a keeper whose reads of the catalog end when the test says.
type registryRig struct {
	*Keeper
	reads   []func([]group.Group, error)
	answers map[uint64]bool               // by number: whether the group is live
	moved   map[group.ID]*group.Placement // in the last answer
}

var listedGroup = []group.Group{{ID: 7}}

func newRegistryRig() *registryRig {
	r, l := &registryRig{answers: map[uint64]bool{}}, loop.New(1)
	l.Turn(0, 0, func() {
		r.Keeper = Start(Options{
			Name: "keeper", Loop: l, Mail: r, Logger: slog.New(slog.DiscardHandler),
			Listen:   func(mailbox.Address) func() { return func() {} },
			Registry: func(_ []group.ID, done func([]group.Group, error)) { r.reads = append(r.reads, done) },
		})
	})
	return r
}

func (r *registryRig) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		if a, ok := m.(*mail.RegistryAnswer); ok {
			r.answers[a.Number], r.moved = len(a.Live) > 0, a.Moved
		}
	}
}

func (r *registryRig) ask(number uint64) {
	r.loop.Turn(r.loop.Now(), 0, func() { r.Receive([]mail.Message{&mail.RegistryQuery{Number: number, Groups: []group.ID{7}}}) })
}

func (r *registryRig) endRead(live []group.Group, err error) {
	r.loop.Turn(r.loop.Now(), 0, func() { r.reads[len(r.reads)-1](live, err) })
}

// The group ends between two reads. However many queries come meanwhile, they share the second.
func TestAQueryIsAnsweredOnlyByAReadThatBeganAfterIt(t *testing.T) {
	const queries = 10_000
	r := newRegistryRig()
	for number := range uint64(queries) {
		r.ask(number)
	}
	r.endRead(listedGroup, nil)
	if len(r.answers) != 1 || !r.answers[0] {
		t.Fatalf("each of %d queries is answered as live, by a read that began after the first", len(r.answers))
	}
	r.endRead(nil, nil)
	if len(r.answers) != queries || r.answers[1] || len(r.reads) != 2 {
		t.Errorf("%d queries are answered by %d reads, and the second as live: %v", len(r.answers), len(r.reads), r.answers[1])
	}
}

// What comes with an error may be from the shards' copies.
func TestAReadThatFailsAnswersNoQuery(t *testing.T) {
	r := newRegistryRig()
	r.ask(1)
	if r.endRead(listedGroup, errors.New("down")); len(r.answers) > 0 {
		t.Fatal("it is answered")
	}
	r.loop.Turn(150*time.Millisecond, 0)
	if r.endRead(listedGroup, nil); !r.answers[1] || len(r.reads) != 2 {
		t.Errorf("after %d reads the answers are %v", len(r.reads), r.answers)
	}
}

// N6.
func TestTheCatalogIsToldItsPlacementWithoutBeingRead(t *testing.T) {
	r, first := newRegistryRig(), group.CatalogOf("ours")
	r.byID[first.ID] = first.With(group.Record{Node: 1, Shard: 5, Born: 1})
	r.loop.Turn(0, 0, func() { r.Receive([]mail.Message{&mail.RegistryQuery{Number: 1, Groups: []group.ID{7, first.ID}}}) })
	if !r.answers[1] || r.moved[first.ID].Generation() != 1 {
		t.Errorf("the answer is %v, with %v", r.answers, r.moved)
	}
	if len(r.reads) != 1 {
		t.Error("the other group's question is dropped")
	}
}
