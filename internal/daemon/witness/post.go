package witness

import (
	"context"
	"net/http"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/store"
)

// This file carries the questions of package rollback, and their answers.

// A wire is a [datagram.Client].
type wire interface {
	Find(address string)
	Send(address string, question []byte)
	Receive() []byte
	Close()
}

// A post is the half of a [rollback.Post] that sends datagrams. It is not safe for concurrent use.
type post struct {
	wire
	buffer []byte
}

func newPost(link auth.Security) post { return post{wire: datagram.NewClient(link)} }

func (p *post) Send(to rollback.Machine, q *rollback.Question, unheard bool) {
	if unheard {
		p.Find(to.Address)
	}
	p.buffer = q.Append(p.buffer[:0])
	p.wire.Send(to.Address, p.buffer)
}

// collect tells of each answer that has come.
func (p *post) collect(hear func(*rollback.Answer)) {
	for b := p.Receive(); b != nil; b = p.Receive() {
		if a, err := rollback.ParseAnswer(b); err == nil {
			hear(&a)
		}
	}
}

// call asks a question by HTTP.
func call(ctx context.Context, c *httpjson.Client, address string, q rollback.Question) (rollback.Answer, error) {
	var answer []byte
	if err := c.Do(ctx, http.MethodPost, address, askPath, q.Append(nil), &answer); err != nil {
		return rollback.Answer{}, err
	}
	return rollback.ParseAnswer(answer)
}

// callAny returns the first answer from some addresses, or else the first one's error.
func callAny(ctx context.Context, c *httpjson.Client, addresses []string, q rollback.Question) (_ rollback.Answer, err error) {
	outcomes := make(chan reply[rollback.Answer], len(addresses))
	for _, address := range addresses {
		go func() {
			a, err := call(ctx, c, address, q)
			outcomes <- reply[rollback.Answer]{address, a, err}
		}()
	}
	for range addresses {
		if r := <-outcomes; r.succeeded() {
			return r.answer, nil
		} else if r.host == addresses[0] {
			err = r.err
		}
	}
	return rollback.Answer{}, err
}

// handleQuestions answers such calls.
func handleQuestions(mux *http.ServeMux, answer func(context.Context, rollback.Question) (rollback.Answer, error)) {
	handle(mux, askPath, func(r *http.Request, question []byte) (any, error) {
		q, err := rollback.ParseQuestion(question)
		if err != nil {
			return nil, err
		}
		a, err := answer(r.Context(), q)
		return a.Append(nil), err
	})
}

func toAsk(machines []topology.Machine) []rollback.Machine {
	all := make([]rollback.Machine, len(machines))
	for i, m := range machines {
		all[i] = rollback.Machine{Host: m.Host, Address: m.Control, Front: m.Shards == 0, Gateway: m.Gateways > 0}
	}
	return all
}

// The flags of a run in an answer.
const runEnded, runPartial, runHolds = 1, 2, 4

// encode keeps only what knowsBetter needs, so that the longest history fits a datagram. Of a run's records, that is whether it has any.
func (r recollection) encode() []byte {
	if len(r.History) == 0 {
		return nil
	}
	var w codec.Writer
	w.Bool(r.FirstHand)
	w.Uint(uint64(len(r.History)))
	for _, run := range r.History {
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
	return w
}

func decodeRecollection(b []byte) (known recollection, _ error) {
	r := codec.NewReader(b)
	known.FirstHand = r.Bool()
	for range r.Count() {
		run := Run{Boot: store.Boot(r.Fixed()), Count: r.Uint()}
		flags := r.Byte()
		if run.Ended, run.Partial = flags&runEnded != 0, flags&runPartial != 0; flags&runHolds != 0 {
			run.Holds = []string{"some"}
		}
		known.History = append(known.History, run)
	}
	return known, r.Err()
}
