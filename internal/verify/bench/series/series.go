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
	Sale      // writes at the sailing that is on sale
	OldWrites // on past bookings, at a rate of their own
	OldReads
	SaleReads    // of the seat maps that are on sale
	Batch        // the writes of a batch job
	Beside       // those of other customers on its route
	JourneyHolds // and changes
	JourneySales
	Orders // the other writes of those customers
	Searches
	streams
)

// A Tally counts the calls of one stream that were due to be sent in some period.
type Tally struct {
	Due      int `json:"due"`
	OK       int `json:"ok"`
	Declined int `json:"declined"` // decided, but not a success
	Refused  int `json:"refused"`  // got 429 until the customer gave up
	Dropped  int `json:"dropped"`  // the generator never sent them
	Retried  int `json:"retried"`
	// Done counts the decided answers that came in the period, whenever they were due.
	Done int `json:"done"`
	// Waits run from when a call was due to its decided answer.
	Waits Histogram `json:"waits"`
	// Admitted are the same waits, less the time up to the try after the last 429.
	Admitted Histogram `json:"admitted"`
}

// Unanswered returns how many calls got neither a decided answer nor a final refusal.
func (t *Tally) Unanswered() int { return t.Due - t.OK - t.Declined - t.Refused }

// Quantile returns the wait that a share q of all the calls did not exceed. One
// that was never decided has waited for ever, even if it was refused.
func (t *Tally) Quantile(q float64) Millis { return t.Waits.Among(t.Due, q) }

// AdmittedQuantile is Quantile without the refused calls, and without the refused
// tries of the others.
func (t *Tally) AdmittedQuantile(q float64) Millis { return t.Admitted.Among(t.Due-t.Refused, q) }

func (t *Tally) add(o *Tally) {
	t.Due += o.Due
	t.OK += o.OK
	t.Declined += o.Declined
	t.Refused += o.Refused
	t.Dropped += o.Dropped
	t.Retried += o.Retried
	t.Done += o.Done
	t.Waits.Add(o.Waits)
	t.Admitted.Add(o.Admitted)
}

// A Period is what happened in one second, or in several.
type Period struct {
	Streams [streams]Tally `json:"streams"`
	// WriteStages is of the Writes that were decided over HTTP/2.
	WriteStages Breakdown `json:"write_stages,omitempty"`
	// Gap is the longest silence that overlaps the period, at its full length.
	Gap Gap `json:"gap"`
	// HoldGap is the same for new holds alone.
	HoldGap Gap `json:"hold_gap"`

	// Followed is how long after each write's acknowledgment its route's follower saw it,
	// or zero if the follower was first.
	Followed Histogram `json:"followed"`
	// Watched is the same for each event that a sailing's watcher got, of the write that had waited longest for it.
	Watched  Histogram `json:"watched"`
	Exported int       `json:"exported,omitempty"` // entries that readers of whole logs got

	// Lag is how late the generator itself was in sending each try. It is part of every wait.
	Lag Histogram `json:"lag"`
	// Refusals are how long each 429 took to come.
	Refusals Histogram `json:"refusals"`
	Tries    int       `json:"tries"`
	HTTP1    int       `json:"http1"`   // tries that used it
	Spilled  int       `json:"spilled"` // tries that should have, but found no connection
}

// Total returns the tally of all streams together.
func (p *Period) Total() (total Tally) {
	for s := range p.Streams {
		total.add(&p.Streams[s])
	}
	return total
}

// A Gap is a time for which a route had been asked, and decided nothing.
type Gap struct {
	Route  string `json:"route,omitempty"`
	Length Millis `json:"ms"`
}

func (g Gap) String() string {
	if g.Route == "" {
		return "none"
	}
	return fmt.Sprintf("%v on %s", g.Length, g.Route)
}

// Longer returns the longer of two gaps.
func (g Gap) Longer(o Gap) Gap {
	if o.Length > g.Length {
		return o
	}
	return g
}

// Add adds another period to p.
func (p *Period) Add(o *Period) {
	for s := range p.Streams {
		p.Streams[s].add(&o.Streams[s])
	}
	p.WriteStages.add(o.WriteStages)
	p.Gap = p.Gap.Longer(o.Gap)
	p.HoldGap = p.HoldGap.Longer(o.HoldGap)
	p.Followed.Add(o.Followed)
	p.Watched.Add(o.Watched)
	p.Exported += o.Exported
	p.Lag.Add(o.Lag)
	p.Refusals.Add(o.Refusals)
	p.Tries += o.Tries
	p.HTTP1 += o.HTTP1
	p.Spilled += o.Spilled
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

// Count returns how many waits there are.
func (h Histogram) Count() int {
	if h.h == nil {
		return 0
	}
	return int(h.h.TotalCount())
}

// Among returns a quantile of n waits, of which those that h lacks never ended.
func (h Histogram) Among(n int, q float64) Millis {
	rank := math.Ceil(q*float64(n) - 1e-9)
	switch {
	case rank <= 0:
		return 0
	case rank > float64(h.Count()):
		return Forever
	}
	return h.Quantile(rank / float64(h.Count()))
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
