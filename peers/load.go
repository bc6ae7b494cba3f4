package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	numRoutes     = 2000
	seatsPerRoute = 50 * 1000 // sailings x seats
	commandSize   = 100
	timeout       = 5 * time.Second // a later answer counts as an error
)

type outcome uint32

const (
	pending outcome = iota
	granted
	taken
	failed // may or may not have taken effect
)

func outcomeOf(ok bool) outcome {
	if ok {
		return granted
	}
	return taken
}

// A command is a 16-byte request id, a 4-byte seat number (unique over all
// routes) and random filler that stands for the passenger's details.
type command [commandSize]byte

func newCommand(route uint32) (c command) {
	for i := 0; i < commandSize; i += 4 {
		binary.BigEndian.PutUint32(c[i:], rand.Uint32())
	}
	binary.BigEndian.PutUint32(c[16:], route*seatsPerRoute+rand.Uint32N(seatsPerRoute))
	return c
}

func (c *command) id() [16]byte  { return [16]byte(c[:16]) }
func (c *command) seat() uint32  { return binary.BigEndian.Uint32(c[16:]) }
func (c *command) route() uint32 { return c.seat() / seatsPerRoute }

type request struct {
	command
	due      time.Duration // intended send time
	answered time.Duration // valid once outcome() is not pending
	state    atomic.Uint32
}

var epoch = time.Now()

func now() time.Duration { return time.Since(epoch) }

func (r *request) finish(o outcome) {
	r.answered = now()
	r.state.Store(uint32(o))
}

func (r *request) outcome() outcome { return outcome(r.state.Load()) }
func (r *request) ok() bool         { o := r.outcome(); return o == granted || o == taken }

// sleepUntil avoids Go's timers, which can be a millisecond late.
func sleepUntil(t time.Duration) {
	for d := t - now(); d > 0; d = t - now() {
		ts := unix.NsecToTimespec(int64(d))
		_ = unix.Nanosleep(&ts, nil) // the loop handles interruption
	}
}

// schedule draws Poisson arrivals over length, with Zipf(s=1) routes.
func schedule(perSecond float64, length time.Duration) []*request {
	cdf, sum := make([]float64, numRoutes), 0.0
	for i := range cdf {
		sum += 1 / float64(i+1)
		cdf[i] = sum
	}
	var reqs []*request
	for t := 0.0; t < length.Seconds(); t += rand.ExpFloat64() / perSecond {
		route, _ := slices.BinarySearch(cdf, rand.Float64()*sum)
		reqs = append(reqs, &request{command: newCommand(uint32(route)), due: time.Duration(t * 1e9)})
	}
	return reqs
}

// offer sends each request at start plus its due time, whatever has been
// answered so far, and then waits for the answers.
func offer(p peer, reqs []*request, start time.Duration) {
	for _, r := range reqs {
		r.due += start
		sleepUntil(r.due)
		p.send(r)
	}
	deadline := now() + timeout
	for _, r := range reqs {
		for r.outcome() == pending && now() < deadline {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

type result struct {
	p50, p99, p999           float64 // ms; an error counts as +Inf
	achieved, errors         float64
	serverCores, clientCores float64
	check                    verdict
}

func (r result) String() string {
	return fmt.Sprintf("p50=%.1f p99=%.1f p99.9=%.1f ms achieved=%.0f/s errors=%.0f cores: server=%.2f client=%.2f",
		r.p50, r.p99, r.p999, r.achieved, r.errors, r.serverCores, r.clientCores)
}

func runLoad(c *cluster, p peer) (res result) {
	reqs := schedule(*rate, *warmup+*measure)
	start := now()
	from, to := start+*warmup, start+*warmup+*measure
	cores := make(chan [2]float64)
	go func() {
		time.Sleep(from - now())
		server, client := c.cpuSeconds(), cpuSeconds(os.Getpid())
		time.Sleep(to - now())
		s := measure.Seconds()
		cores <- [2]float64{(c.cpuSeconds() - server) / s, (cpuSeconds(os.Getpid()) - client) / s}
	}()
	offer(p, reqs, start)
	used := <-cores
	res.serverCores, res.clientCores = used[0], used[1]

	var ms []float64
	for _, r := range reqs {
		ok := r.ok()
		if ok && r.answered >= from && r.answered < to {
			res.achieved += 1 / measure.Seconds()
		}
		switch {
		case r.due < from:
		case ok && r.answered-r.due <= timeout:
			ms = append(ms, (r.answered-r.due).Seconds()*1000)
		default:
			ms = append(ms, math.Inf(1))
			res.errors++
		}
	}
	slices.Sort(ms)
	res.p50, res.p99, res.p999 = quantile(ms, .5), quantile(ms, .99), quantile(ms, .999)
	if own, ok := p.(interface{ verify([]*request) verdict }); ok {
		res.check = own.verify(reqs)
	} else {
		res.check = verify(p, reqs)
	}
	return res
}

// A verdict counts what verify saw.
type verdict struct{ granted, refused, resent, wrong int }

func (v verdict) String() string {
	return fmt.Sprintf("granted=%d refused=%d resent=%d wrong=%d", v.granted, v.refused, v.resent, v.wrong)
}

// verify checks that no seat was granted twice, that every refused seat may
// have been granted to someone, and that a resent request gets its first answer.
func verify(p peer, reqs []*request) verdict {
	grants, maybe := map[uint32]int{}, map[uint32]bool{}
	var answered []*request
	for _, r := range reqs {
		switch r.outcome() {
		case granted:
			grants[r.seat()]++
			fallthrough
		case taken:
			answered = append(answered, r)
		default:
			maybe[r.seat()] = true
		}
	}
	wrong, refused := 0, 0
	for _, r := range answered {
		if r.outcome() == taken {
			refused++
		}
		if n := grants[r.seat()]; n > 1 || n == 0 && !maybe[r.seat()] {
			wrong++
		}
	}
	rand.Shuffle(len(answered), func(i, j int) { answered[i], answered[j] = answered[j], answered[i] })
	var again []*request
	for _, r := range answered[:min(500, len(answered))] {
		again = append(again, &request{command: r.command})
	}
	offer(p, again, now())
	resent := 0
	for i, r := range again {
		if r.ok() {
			resent++
			if r.outcome() != answered[i].outcome() {
				wrong++
			}
		}
	}
	return verdict{len(grants), refused, resent, wrong}
}

// runFailover kills a leader of a warmed-up, now idle cluster. It then sends
// every Raft group a write each 50 ms until the group has acknowledged one.
func runFailover(p peer) string {
	offer(p, schedule(*rate, *warmup), now())
	routes, lost := p.(replicated).killLeader()
	killed, last := now(), time.Duration(0)
	probes := map[uint32][]*request{}
	for _, route := range routes {
		probes[route] = nil
	}
	for len(probes) > 0 && now()-killed < 30*time.Second {
		for route, sent := range probes {
			if i := slices.IndexFunc(sent, (*request).ok); i >= 0 {
				last = max(last, sent[i].answered-killed)
				delete(probes, route)
				continue
			}
			r := &request{command: newCommand(route)}
			probes[route] = append(sent, r)
			p.send(r)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return fmt.Sprintf("failover=%.2fs groups=%d lost_leader=%d never_recovered=%d", last.Seconds(), len(routes), lost, len(probes))
}
