package shard

import (
	"bytes"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/wire"
)

// A narrow is a caller whose socket takes so many bytes a second.
type narrow struct {
	*caller
	rate, taken int
}

func (n *narrow) write(b []byte) (int, error) {
	b = b[:min(len(b), int(n.clock.Seconds()*float64(n.rate))-n.taken)]
	n.taken += len(b)
	return n.caller.write(b)
}

func (r *rig) connectAt(rate int) *narrow {
	n := &narrow{caller: &caller{rig: r, number: len(r.conns)}, rate: rate}
	r.adopt(n)
	return n
}

// answers returns all that the caller has heard in full.
func (c *caller) answers() (all []wire.Answer) {
	for heard := bytes.NewReader(c.heard.Bytes()); ; {
		body, err := wire.ReadBody(heard, wire.MaxAnswer)
		var a wire.Answer
		if err != nil || a.Parse(body) != nil {
			return all
		}
		all = append(all, a)
	}
}

// A new worker asks for its 333 records at once, and they are longer than its link carries in store.Timeout.
func TestALongLineOfReadsGetsThroughANarrowLink(t *testing.T) {
	const records, each, rate = 333, 200 << 10, 15e6
	r := newRig(t, 0)
	writer, worker := r.connect(), r.connectAt(rate)
	writer.do(write(writer.do(bid(1)).Page.Boot, each))
	for i := range records {
		worker.send(wire.Call{Number: uint64(i + 1), Op: wire.Read, Query: read.Query})
	}
	r.pass(time.Second)
	worker.send(wire.Call{Number: records + 1, Op: wire.Read, Query: store.Counter("p")})
	r.pass(store.Timeout / 3)
	probed := false
	for _, a := range worker.answers() {
		probed = probed || a.Number == records+1
	}
	if held := r.budget.used.Load(); !probed || held > 2*maxAhead {
		t.Errorf("a probe was answered amid the pages: %v; %d bytes are held", probed, held)
	}
	r.pass(4 * time.Second)
	pages := 0
	for _, a := range worker.answers() {
		pages += len(a.Page.Items)
	}
	if held := r.budget.used.Load(); pages != records || held != 0 {
		t.Errorf("%d of %d records came, and %d bytes are still held", pages, records, held)
	}
}

func TestReadsThatNobodyAwaitsAreNotCarriedOut(t *testing.T) {
	for _, dies := range []bool{false, true} {
		r := newRig(t, 0)
		writer, worker := r.connect(), r.connect()
		writer.do(write(writer.do(bid(1)).Page.Boot, 1<<20))
		worker.paused = true
		for range 100 {
			worker.send(read)
		}
		r.pass(r.tick * 10)
		worker.dead = dies
		r.pass(store.Timeout + time.Second)
		worker.paused = false
		r.pass(time.Second)
		if shed, held := r.Counters().Shed, r.budget.used.Load(); shed != 100-maxAhead/firstGuess || held != 0 {
			t.Errorf("the worker dies: %v; %d of 100 reads were left undone, and %d bytes are still held", dies, shed, held)
		}
	}
}

// Bug BJ1. The loop copied the line of answers into a larger buffer every few pages.
func TestALongLineOfPagesLeavesFromFewBuffers(t *testing.T) {
	var c conn
	page := store.Page{Boot: 1, Items: []store.Item{{Key: []byte("key"), Value: make([]byte, 100<<10)}}}
	var sent, got bytes.Buffer
	buffers := map[*byte]int{}
	for i := range 400 {
		page.Items[0].Value[0] = byte(i)
		a := wire.Answer{Number: uint64(i + 1), Page: page}
		sent.Write(a.Append(nil))
		c.makeRoom(page)
		c.unsent = a.Append(c.unsent)
		buffers[&c.unsent[:cap(c.unsent)][cap(c.unsent)-1]]++
		if len(c.unsent) > maxAhead {
			got.Write(c.unsent[:quantum])
			c.unsent = c.unsent[quantum:]
		}
	}
	if got.Write(c.unsent); !bytes.Equal(got.Bytes(), sent.Bytes()) || len(buffers) > 8 {
		t.Errorf("%d bytes of %d have left, from %d buffers", got.Len(), sent.Len(), len(buffers))
	}
}
