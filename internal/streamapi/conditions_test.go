package streamapi

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
)

// An attempt is an append, with any of the things that it can have.
type attempt struct {
	body, key, seq string
	close          bool
	producer       []int  // its epoch and number, if any
	match          string // "", "start" or "end"
}

// A reply is all that an append's sender goes by.
type reply struct {
	status           int
	code, next, from string // from is the producer's epoch and number
	closed           bool
}

// An appendModel is what the manual says that a stream keeps.
type appendModel struct {
	data, start, end, seq string
	closed                bool
	producer              []int
	keyed                 *attempt
	first                 reply // to that
}

// judge returns the refusal of an attempt, or else whether it is a repeat.
func (m *appendModel) judge(a attempt) (status int, code string, repeat bool) {
	p, last := a.producer, m.producer
	if last == nil && p != nil {
		last = []int{p[0], -1}
	}
	keyed := a.key != "" && m.keyed != nil
	newEpochLate, gap := p != nil && p[0] > last[0] && p[1] > 0, p != nil && p[0] == last[0] && p[1] > last[1]+1
	switch {
	case p != nil && p[0] < last[0]:
		return 403, "stale_epoch", false
	case keyed && (a.body != m.keyed.body || a.close != m.keyed.close):
		return 422, "key_reused", false
	case keyed && !gap && !newEpochLate, p != nil && slices.Compare(p, last) <= 0:
		return 0, "", true
	case m.closed && a.body != "" && !keyed:
		return 409, "stream_closed", false
	case newEpochLate:
		return 400, "bad_request", false
	case gap:
		return 409, "sequence_gap", false
	case a.match == "start" && m.data != "":
		return 412, "offset_moved", false
	case a.match != "" && m.closed:
		return 409, "stream_closed", false
	case a.seq != "" && a.seq <= m.seq:
		return 409, "stream_seq", false
	}
	return 0, "", false
}

// apply returns the reply that is due. Offsets are opaque, so that of new bytes is taken from the real one.
func (m *appendModel) apply(a attempt, given string) reply {
	status, code, repeat := m.judge(a)
	if code == "stream_closed" || code == "offset_moved" {
		return reply{status: status, code: code, next: m.end, closed: m.closed}
	} else if code != "" {
		return reply{status: status, code: code}
	}
	if !repeat {
		if m.data, m.closed, m.seq = m.data+a.body, m.closed || a.close, max(m.seq, a.seq); a.body != "" {
			m.end = given
		}
	}
	r := reply{status: 204, next: m.end, closed: m.closed}
	if a.key != "" && m.keyed != nil {
		r = m.first
	} else if a.key != "" && !repeat {
		m.keyed, m.first = &a, r
	}
	if a.producer != nil {
		if slices.Compare(a.producer, m.producer) > 0 {
			m.producer = a.producer
		}
		if r.from = fmt.Sprintf("%d%d", m.producer[0], m.producer[1]); !repeat && a.body != "" {
			r.status = 200
		}
	}
	return r
}

func (r *rig) attempt(path string, m *appendModel, a attempt) reply {
	headers := []string{headerClosed, fmt.Sprint(a.close)}
	for name, value := range map[string]string{"Idempotency-Key": a.key, headerSeq: a.seq, "If-Match": map[string]string{"start": m.start, "end": m.end}[a.match]} {
		if value != "" {
			headers = append(headers, name, value)
		}
	}
	if a.producer != nil {
		headers = append(headers, producer("p", a.producer[0], a.producer[1])...)
	}
	got := r.do("POST", path, a.body, headers...)
	var problem struct{ Code string }
	json.Unmarshal(got.Body.Bytes(), &problem)
	seen := reply{status: got.Code, code: problem.Code, next: got.next(), closed: got.Header().Get(headerClosed) == "true"}
	if got.Code < 300 {
		seen.from = got.Header().Get(headerProducerEpoch) + got.Header().Get(headerProducerSeq)
	}
	return seen
}

func everyAttempt() (all []attempt) {
	for _, a := range []attempt{{body: "x"}, {body: "y"}, {body: "x", close: true}, {close: true}} {
		for _, a.key = range []string{"", "k"} {
			for _, a.seq = range []string{"", "1", "2"} {
				for _, a.match = range []string{"", "start", "end"} {
					for _, a.producer = range [][]int{nil, {0, 0}, {1, 0}, {1, 1}, {1, 2}, {2, 0}, {2, 1}} {
						all = append(all, a)
					}
				}
			}
		}
	}
	return all
}

// Each attempt is made twice after each kind of past. What follows it shows what it has left behind.
func TestEveryCombinationOfConditionsMatchesAModel(t *testing.T) {
	full := attempt{body: "x", key: "k", seq: "1", producer: []int{1, 0}}
	closing := attempt{close: true, key: "k", seq: "1", producer: []int{1, 0}}
	probes := []attempt{{body: "z", producer: []int{1, 1}}, {body: "x", key: "k"}, {close: true, seq: "2"}}
	for n, past := range [][]attempt{nil, {full}, {full, {body: "y"}}, {full, {body: "y", close: true}}, {closing}, {{close: true}}} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			inRig(t, func(r *rig) {
				all := everyAttempt()
				done := make(chan bool)
				for i, a := range all {
					go func() {
						defer func() { done <- true }()
						path := fmt.Sprint(i)
						start := r.want(201, "PUT", path, "").next()
						m, steps := &appendModel{start: start, end: start}, slices.Concat(past, []attempt{a, a}, probes, []attempt{a})
						for j, step := range steps {
							got := r.attempt(path, m, step)
							if want := m.apply(step, got.next); got != want {
								t.Errorf("the last of %+v got %+v, want %+v", steps[:j+1], got, want)
								return
							}
						}
						r.holds(path, "-1", m.data)
					}()
				}
				for range all {
					<-done
				}
			})
		})
	}
}

func TestAnETagThatAProxyHasMadeWeakIsStillACondition(t *testing.T) {
	inRig(t, func(r *rig) {
		r.want(201, "PUT", "a", "x")
		weak := "W/" + r.want(200, "GET", "a", "").Header().Get("Etag")
		r.want(204, "POST", "a", "y", "If-Match", weak)
		r.want(412, "POST", "a", "y", "If-Match", weak)
	})
}
