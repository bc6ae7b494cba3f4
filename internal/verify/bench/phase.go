package bench

import (
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// A Phase is the seconds From <= i < To of a run.
type Phase struct {
	Name  string `json:"name"`
	From  int    `json:"from"`
	To    int    `json:"to"`
	Quiet bool   `json:"quiet,omitempty"` // it was meant to have few calls, or none
	// Invalid says why the figures are the generator's and not the cluster's, if they are.
	Invalid string `json:"invalid,omitempty"`

	Writes    Figures `json:"writes,omitzero"`
	Reads     Figures `json:"reads,omitzero"`
	Sale      Figures `json:"sale,omitzero"`
	OldWrites Figures `json:"old_writes,omitzero"`
	OldReads  Figures `json:"old_reads,omitzero"`
	SaleReads Figures `json:"sale_reads,omitzero"`
	Batch     Figures `json:"batch,omitzero"`
	Beside    Figures `json:"beside_batch,omitzero"`

	JourneyHolds Figures `json:"journey_holds,omitzero"`
	JourneySales Figures `json:"journey_sales,omitzero"`
	Orders       Figures `json:"order_writes,omitzero"`
	Searches     Figures `json:"searches,omitzero"`

	WriteStages WriteStages `json:"write_stages,omitzero"`

	Followers Delays `json:"followers,omitzero"`
	Watchers  Delays `json:"watchers,omitzero"`
	Exported  int    `json:"exported_entries,omitempty"`

	Gap       series.Gap `json:"longest_gap"`
	HoldGap   series.Gap `json:"longest_hold_gap"`
	Elections *Elections `json:"elections,omitempty"`
	// Recovery is how many seconds after a kill, a storm or the start of a stall the waits
	// were back to normal, or -1 if they never were.
	Recovery *int `json:"recovery_s,omitempty"`

	Tries      int           `json:"tries"`
	HTTP1      float64       `json:"http1_share"`   // of the tries
	Spilled    float64       `json:"spilled_share"` // that took HTTP/2 for want of a connection
	Refusals   int           `json:"refusals"`      // tries that got 429
	RefusalP99 series.Millis `json:"refusal_p99_ms"`
	Lag        series.Millis `json:"generator_lag_p99_ms"`
	MostLag    series.Millis `json:"generator_lag_max_ms"`

	Cost    Cost     `json:"cost"`
	Overall PerWrite `json:"per_write,omitzero"`
	PerRead PerRead  `json:"per_read,omitzero"`
}

// Figures describe one stream of calls.
type Figures struct {
	Calls      int     `json:"calls"`
	Offered    float64 `json:"offered_per_s"`
	Goodput    float64 `json:"decided_per_s"`
	Succeeded  float64 `json:"succeeded"` // the share of the decided ones
	Refused    int     `json:"refused"`
	Retried    int     `json:"retried"`
	Unanswered int     `json:"unanswered"`

	// These are of all the calls. One that was refused for good has waited for ever.
	P50  series.Millis `json:"p50_ms"`
	P99  series.Millis `json:"p99_ms"`
	P999 series.Millis `json:"p999_ms"`
	Max  series.Millis `json:"max_ms"`
	// These leave out refused calls, and the time that the others spent being refused.
	AdmittedP50 series.Millis `json:"admitted_p50_ms"`
	AdmittedP99 series.Millis `json:"admitted_p99_ms"`
}

// FiguresOf describes a tally of some seconds.
func FiguresOf(t *series.Tally, seconds int) Figures {
	return Figures{
		Calls: t.Due, Offered: ratio(t.Due, seconds), Goodput: ratio(t.Done, seconds), Succeeded: ratio(t.OK, t.OK+t.Declined),
		Refused: t.Refused, Retried: t.Retried, Unanswered: t.Unanswered(),
		P50: t.Quantile(0.5), P99: t.Quantile(0.99), P999: t.Quantile(0.999), Max: t.Quantile(1),
		AdmittedP50: t.AdmittedQuantile(0.5), AdmittedP99: t.AdmittedQuantile(0.99),
	}
}

// WriteStages says where writes spent their time, in the order of [series.StageNames].
type WriteStages struct {
	Typical series.Stages `json:"typical"` // the middle tenth
	Slow    series.Stages `json:"slowest_hundredth"`
	Slowest series.Stages `json:"slowest_thousandth"`
}

// Delays run from a write's acknowledgment until its route's follower has seen it.
type Delays struct {
	Writes int           `json:"writes"`
	P50    series.Millis `json:"p50_ms"`
	P99    series.Millis `json:"p99_ms"`
	Max    series.Millis `json:"max_ms"`
}

func (d Delays) String() string {
	if d.Writes == 0 {
		return "no follower"
	}
	return fmt.Sprintf("follower delay p50 %v, follower delay p99 %v, longest %v", d.P50, d.P99, d.Max)
}

// PerWrite is all that the cluster did, divided by the writes that it decided.
type PerWrite struct {
	StoreWrites   float64 `json:"store_writes"`
	StoreItems    float64 `json:"store_items,omitempty"`       // older builds do not count them
	WriteParts    float64 `json:"store_write_parts,omitempty"` // nodes' writes; a call may carry many
	ReadParts     float64 `json:"store_read_parts,omitempty"`
	StorePolls    float64 `json:"store_polls"` // empty writes
	StoreReads    float64 `json:"store_reads"`
	BytesWritten  float64 `json:"bytes_written"`
	BytesRead     float64 `json:"bytes_read"`
	DiskBytes     float64 `json:"disk_bytes,omitempty"`
	Letters       float64 `json:"letters"`
	Messages      float64 `json:"messages"`
	Amplification float64 `json:"bytes_written_per_byte_logged"`
}

// PerRead is all that the cluster read from the store, divided by the reads that it decided.
type PerRead struct {
	StoreReads float64 `json:"store_reads"`
	BytesRead  float64 `json:"bytes_read"`
}

func ratio[T int | int64 | uint64 | float64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

func (p *Phase) summarize(seconds []series.Period, maxLag time.Duration) {
	sum := series.Sum(seconds, p.From, p.To)
	figures := func(s series.Stream) Figures { return FiguresOf(&sum.Streams[s], p.To-p.From) }
	p.Writes, p.Reads, p.Sale = figures(series.Writes), figures(series.Reads), figures(series.Sale)
	p.WriteStages = WriteStages{sum.WriteStages.Between(0.45, 0.55), sum.WriteStages.Between(0.99, 1), sum.WriteStages.Between(0.999, 1)}
	p.OldWrites, p.OldReads = figures(series.OldWrites), figures(series.OldReads)
	p.Followers = Delays{sum.Followed.Count(), sum.Followed.Quantile(0.5), sum.Followed.Quantile(0.99), sum.Followed.Quantile(1)}
	p.SaleReads, p.Batch, p.Beside = figures(series.SaleReads), figures(series.Batch), figures(series.Beside)
	p.JourneyHolds, p.JourneySales = figures(series.JourneyHolds), figures(series.JourneySales)
	p.Orders, p.Searches = figures(series.Orders), figures(series.Searches)
	p.Watchers, p.Exported = Delays{sum.Watched.Count(), sum.Watched.Quantile(0.5), sum.Watched.Quantile(0.99), sum.Watched.Quantile(1)}, sum.Exported
	p.Gap, p.HoldGap = sum.Gap, sum.HoldGap
	p.Tries, p.HTTP1, p.Spilled = sum.Tries, ratio(sum.HTTP1, sum.Tries), ratio(sum.Spilled, sum.Tries)
	p.Refusals, p.RefusalP99 = sum.Refusals.Count(), sum.Refusals.Quantile(0.99)
	p.Lag, p.MostLag = sum.Lag.Quantile(0.99), sum.Lag.Quantile(1)
	p.Invalid = p.fault(sum.Total(), series.In(maxLag))
	p.divideCost()
}

const (
	// worstLag is how many times the limit on lateness any one try may be late.
	worstLag = 100
	// mostSpilled is the share of tries that may take HTTP/2 in place of HTTP/1.1.
	mostSpilled = 0.05
)

// fault says how the generator failed to offer the load that was asked for, if it did.
func (p *Phase) fault(all series.Tally, maxLag series.Millis) string {
	switch {
	case all.Due == 0 && !p.Quiet:
		return "no call fell due"
	case all.Dropped > 0:
		return fmt.Sprintf("the generator dropped %d of %d calls", all.Dropped, all.Due)
	case p.Lag > maxLag:
		return fmt.Sprintf("the generator fell behind: one try in a hundred was %v late, and the limit is %v", p.Lag, maxLag)
	case p.MostLag > worstLag*maxLag:
		return fmt.Sprintf("the generator stalled for %v", p.MostLag)
	case p.Spilled > mostSpilled:
		return fmt.Sprintf("the generator ran out of HTTP/1.1 connections for %.0f%% of its tries", 100*p.Spilled)
	}
	return ""
}

// divideCost compares rates, since a busy cluster may be read a little after the phase's edges.
func (p *Phase) divideCost() {
	c := &p.Cost
	writes := c.Seconds * (p.Writes.Goodput + p.Sale.Goodput + p.OldWrites.Goodput + p.Batch.Goodput + p.Beside.Goodput + p.JourneyHolds.Goodput + p.JourneySales.Goodput + p.Orders.Goodput)
	reads := c.Seconds * (p.Reads.Goodput + p.OldReads.Goodput + p.SaleReads.Goodput + p.Searches.Goodput)
	per := func(calls float64, counter string) float64 { return ratio(float64(c.Counters[counter]), calls) }
	p.Overall = PerWrite{
		StoreWrites:   per(writes, admin.StoreWrites),
		StoreItems:    per(writes, admin.StoreWrittenItems),
		WriteParts:    per(writes, admin.StoreWriteParts),
		ReadParts:     per(writes, admin.StoreReadParts),
		StorePolls:    per(writes, admin.StorePolls),
		StoreReads:    per(writes, admin.StoreReads),
		BytesWritten:  per(writes, admin.StoreWrittenBytes),
		BytesRead:     per(writes, admin.StoreReadBytes),
		DiskBytes:     ratio(float64(c.Disk.WrittenBytes), writes),
		Letters:       per(writes, admin.MailLetters),
		Messages:      per(writes, admin.MailMessages),
		Amplification: ratio(c.Counters[admin.StoreWrittenBytes], c.Counters[admin.LoggedBytes]),
	}
	p.PerRead = PerRead{per(reads, admin.StoreReads), per(reads, admin.StoreReadBytes)}
}

// undecided counts the calls of all streams that were refused for good, and that were never answered.
func (p *Phase) undecided() (refused, unanswered int) {
	for _, f := range []Figures{p.Writes, p.Reads, p.Sale, p.OldWrites, p.OldReads, p.SaleReads, p.Batch, p.Beside, p.JourneyHolds, p.JourneySales, p.Orders, p.Searches} {
		refused += f.Refused
		unanswered += f.Unanswered
	}
	return refused, unanswered
}

// add takes in what another part measured beside its seconds.
func (p *Phase) add(o Phase) {
	p.Cost.add(o.Cost)
	if p.Elections == nil || o.Elections == nil {
		p.Elections = nil
		return
	}
	p.Elections.Total += o.Elections.Total
	p.Elections.Most = max(p.Elections.Most, o.Elections.Most)
}
