// Package series counts a run's calls second by second. Every figure of a
// report is a sum over some of those seconds, from one machine or from several.
package series

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// A Stream is a kind of call whose waits are reported apart.
type Stream uint8

const (
	Writes Stream = iota
	Reads
	Sale // writes at the sailing that is on sale
	streams
)

// A Tally counts the calls of one stream that were due to be sent in some period.
type Tally struct {
	Due      int `json:"due"`
	OK       int `json:"ok"`
	Declined int `json:"declined"` // decided, but not a success
	Refused  int `json:"refused"`  // got 429, and was not tried again
	Retried  int `json:"retried"`
	// Done counts the decided answers that came in the period, whenever they were due.
	Done  int       `json:"done"`
	Waits Histogram `json:"waits"`
}

// Unanswered returns how many calls are still waiting, or were given up.
func (t *Tally) Unanswered() int { return t.Due - t.OK - t.Declined - t.Refused }

// Quantile returns the wait that a share q of the calls did not exceed. An
// unanswered call has waited for ever; a refused one does not count.
func (t *Tally) Quantile(q float64) Millis {
	rank := math.Ceil(q*float64(t.Due-t.Refused) - 1e-9)
	if rank > float64(t.OK+t.Declined) {
		return Forever
	}
	return t.Waits.ranked(rank)
}

func (t *Tally) decided(wait time.Duration, ok, retried bool) {
	t.Waits.Record(wait)
	if ok {
		t.OK++
	} else {
		t.Declined++
	}
	if retried {
		t.Retried++
	}
}

func (t *Tally) add(o *Tally) {
	t.Due += o.Due
	t.OK += o.OK
	t.Declined += o.Declined
	t.Refused += o.Refused
	t.Retried += o.Retried
	t.Done += o.Done
	t.Waits.Add(o.Waits)
}

// A Period is what happened in one second, or in several.
type Period struct {
	Streams [streams]Tally `json:"streams"`
	Gap     Gap            `json:"gap"` // the longest that ended in the period
	// Lag is how late the generator itself was in sending. It is part of every wait.
	Lag Histogram `json:"lag"`
}

// A Gap is a time for which a route had a call waiting, and answered none.
type Gap struct {
	Route  string `json:"route,omitempty"`
	Length Millis `json:"ms"`
}

// Add adds another period to p.
func (p *Period) Add(o *Period) {
	for s := range p.Streams {
		p.Streams[s].add(&o.Streams[s])
	}
	if p.Lag.Add(o.Lag); o.Gap.Length > p.Gap.Length {
		p.Gap = o.Gap
	}
}

// Sum adds up the seconds from <= i < to.
func Sum(seconds []Period, from, to int) (sum Period) {
	for i := max(from, 0); i < min(to, len(seconds)); i++ {
		sum.Add(&seconds[i])
	}
	return sum
}

// A Histogram holds waits of up to 20 minutes, each to within 1%. Quantiles are
// rounded up. The zero value is empty.
type Histogram struct{ h *hdr.Histogram }

const longestWait = 20 * time.Minute

func (h *Histogram) make() *hdr.Histogram {
	if h.h == nil {
		h.h = hdr.New(8, longestWait.Microseconds(), 2)
	}
	return h.h
}

// Record adds one wait.
func (h *Histogram) Record(d time.Duration) {
	h.make().RecordValue(min(max(d, 0), longestWait).Microseconds())
}

// Quantile returns the wait that a share q did not exceed.
func (h Histogram) Quantile(q float64) Millis {
	if h.h == nil {
		return 0
	}
	return Millis(h.h.ValueAtQuantile(100*q)) / 1000
}

func (h Histogram) ranked(rank float64) Millis {
	if rank == 0 {
		return 0
	}
	return h.Quantile(rank / float64(h.make().TotalCount()))
}

// Add adds the waits of another histogram.
func (h *Histogram) Add(o Histogram) {
	if o.h != nil {
		h.make().Merge(o.h)
	}
}

// MarshalText uses HdrHistogram's own compressed format.
func (h Histogram) MarshalText() ([]byte, error) {
	if h.h == nil {
		return nil, nil
	}
	return h.h.Encode(hdr.V2CompressedEncodingCookieBase)
}

func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.h, err = hdr.Decode(text)
	}
	return err
}

// Millis is a wait in milliseconds. In JSON, Forever is null.
type Millis float64

// Forever is the wait of a call that was never answered.
var Forever = Millis(math.Inf(1))

// In converts a duration.
func In(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func (m Millis) String() string {
	if m == Forever {
		return "inf ms"
	}
	return fmt.Sprintf("%.1f ms", float64(m))
}

func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Forever {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

func (m *Millis) UnmarshalJSON(b []byte) error {
	*m = Forever
	return json.Unmarshal(b, (*float64)(m))
}
