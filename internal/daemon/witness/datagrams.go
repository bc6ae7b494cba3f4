package witness

import (
	"context"
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/shard/tally"
	"github.com/ferrybook/mayfly/store"
)

// This file is a call to recallPath or stepPath, in two datagrams.

// A sighting is a machine's answer to a look.
type sighting struct {
	recollection
	Time   time.Time `json:"time,omitzero"`   // by its clock
	Steady time.Time `json:"steady,omitzero"` // see steadyTime
	// Objection is what a bystander has told it of the shard. Only a call carries that.
	Objection recollection `json:"objection,omitzero"`
	// Step is the last that it knows of in the asker's run.
	Step tally.Step `json:"step,omitempty"`
}

// sightingFor returns what a machine that knows so much tells an asker.
func (r recollection) sightingFor(asker History) sighting {
	run, _ := r.History.find(asker.last().Boot)
	return sighting{recollection: r.beyond(asker), Time: time.Now(), Steady: steadyTime(), Step: run.Step}
}

// A query is a question on its way, and a response its answer.
type (
	query struct {
		number uint64
		shard  int
		own    Run // its boot and its count
	}
	response struct {
		number uint64
		shard  int
		sighting
		after uint64 // the count in the query, up to which the sighting says nothing
	}
)

func (q query) encode() []byte {
	w := make(codec.Writer, 0, 32)
	w.Fixed(q.number)
	w.Uint(uint64(q.shard))
	w.Fixed(uint64(q.own.Boot))
	w.Uint(q.own.Count)
	return w
}

func decodeQuery(b []byte) (query, error) {
	r := codec.NewReader(b)
	q := query{r.Fixed(), int(r.Uint()), Run{Boot: store.Boot(r.Fixed()), Count: r.Uint()}}
	return q, r.Err()
}

// The flags of a run in a response.
const runEnded, runPartial, runHolds = 1, 2, 4

// encode keeps only what knowsBetter needs, so that the longest history fits. Of a run's records, that is whether it has any.
func (a response) encode() []byte {
	w := make(codec.Writer, 0, 32)
	w.Fixed(a.number)
	w.Uint(uint64(a.shard))
	w.Uint(a.after)
	w.Int(a.Time.UnixMicro())
	w.Bool(a.FirstHand)
	w.Uint(uint64(len(a.History)))
	for _, run := range a.History {
		var flags byte
		for i, is := range [...]bool{run.Ended, run.Partial, len(run.Holds) > 0} {
			if is {
				flags |= 1 << i
			}
		}
		w.Fixed(uint64(run.Boot))
		w.Uint(run.Count)
		w.Byte(flags)
	}
	w.Uint(uint64(a.Step))
	w.Int(a.Steady.UnixMicro())
	return w
}

func decodeResponse(b []byte) (a response, _ error) {
	r := codec.NewReader(b)
	a.number, a.shard, a.after, a.Time, a.FirstHand = r.Fixed(), int(r.Uint()), r.Uint(), time.UnixMicro(r.Int()), r.Bool()
	for range r.Count() {
		run := Run{Boot: store.Boot(r.Fixed()), Count: r.Uint()}
		flags := r.Byte()
		if run.Ended, run.Partial = flags&runEnded != 0, flags&runPartial != 0; flags&runHolds != 0 {
			run.Holds = []string{"some"}
		}
		a.History = append(a.History, run)
	}
	a.Step, a.Steady = tally.Step(r.Uint()), time.UnixMicro(r.Int())
	return a, r.Err()
}

// A post carries a lookout's datagrams. It never blocks.
type post interface {
	find(address string) // see [datagram.Client.Find]
	send(address string, q query)
	receive() (response, bool)
	close()
}

type datagrams struct{ client *datagram.Client }

func (d datagrams) find(address string)          { d.client.Find(address) }
func (d datagrams) send(address string, q query) { d.client.Send(address, q.encode()) }
func (d datagrams) close()                       { d.client.Close() }

func (d datagrams) receive() (response, bool) {
	b := d.client.Receive()
	if b == nil {
		return response{}, false
	}
	a, err := decodeResponse(b)
	return a, err == nil
}

// ServeDatagrams answers other machines' lookouts at addr (host:port), until ctx is done.
func (m *Mirror) ServeDatagrams(ctx context.Context, addr string) {
	for {
		server, err := datagram.Listen(addr, m.cfg.Link)
		if err == nil {
			server.ServeAskers(ctx, m.serveDatagram)
			return
		}
		slog.Warn("other machines' store calls cost more than they need, because this one cannot take datagrams", "err", err)
		if !clock.Sleep(ctx, time.Minute) {
			return
		}
	}
}

// serveDatagram takes a summons or a mark, which are sealed, or else a query.
func (m *Mirror) serveDatagram(question []byte, from datagram.Asker) []byte {
	if s, err := decodeSummons(question); err == nil {
		return m.obeyDatagram(s, from)
	}
	k, err := decodeMark(question)
	if err != nil {
		return m.respond(question)
	}
	m.attest(k, func(saved mark, err error) {
		if err == nil {
			from.Answer(saved.encode())
		}
	})
	return nil
}

func (m *Mirror) respond(question []byte) []byte {
	q, err := decodeQuery(question)
	if err != nil {
		return nil
	}
	return response{q.number, q.shard, m.recall(q.shard).sightingFor(History{q.own}), q.own.Count}.encode()
}
