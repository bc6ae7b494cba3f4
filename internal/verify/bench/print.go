package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/bench/series"
)

// Print writes the result as text. Its last lines are a summary.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s, %s traffic: %d routes, %.0f writes/s, %g reads a write, seed %d %s\n",
		r.Scenario, r.Workload.Profile, r.Routes, r.Workload.Rate, r.Workload.ReadsPerWrite, r.Workload.Seed, strings.Join(r.Flags, " "))
	if r.Build != "" {
		fmt.Fprintln(w, "the cluster was built from", r.Build)
	}
	if of := r.Workload.Part.Of; of > 1 {
		fmt.Fprintf(w, "%d of %d parts\n", r.Parts, of)
		if r.Parts < of {
			fmt.Fprintln(w, "the figures for each write are right only once 'mayfly bench report' has summed all the parts")
		}
	}
	if r.Fleet != nil {
		r.Fleet.print(w)
	}
	r.Past.print(w)
	for i := range r.Phases {
		r.Phases[i].print(w)
	}
	for _, s := range r.Sweeps {
		fmt.Fprintf(w, "\nsweep of %d routes at second %g: half had written after %v, 90%% after %v, 99%% after %v, the last after %v; %d never did\n",
			s.Routes, s.At, s.quantile(0.5), s.quantile(0.9), s.quantile(0.99), s.quantile(1), s.Silent)
	}
	printGateways(w, r.Gateways)
	fmt.Fprintln(w)
	if r.Check != nil {
		r.Check.Print(w)
		fmt.Fprintln(w)
	}
	r.printSummary(w)
}

func (p Past) print(w io.Writer) {
	if p.OldSailings == 0 {
		return
	}
	fmt.Fprintf(w, "the past: %d bookings on %d sailings, %.1f MB", p.PastBookings, p.OldSailings, float64(p.Bytes)/1e6)
	if p.Seconds > 0 {
		fmt.Fprintf(w, ", grown in %.0f s", p.Seconds)
	}
	fmt.Fprintln(w)
	p.Disk.print(w, p.Bytes)
}

func (d Disk) print(w io.Writer, routeBytes int) {
	if d == (Disk{}) {
		return
	}
	times := func(used int64) float64 { return ratio(used, int64(routeBytes)) }
	fmt.Fprintf(w, "  disk: %d MB written; %d MB used at the end and %d at most, or %.1f and %.1f times the routes' %.1f MB\n",
		d.WrittenBytes/1e6, d.UsedBytes/1e6, d.MostBytes/1e6, times(d.UsedBytes), times(d.MostBytes), float64(routeBytes)/1e6)
}

// printGateways shows where the generator spared its customers a dead or slow gateway.
func printGateways(w io.Writer, uses []httpclient.Use) {
	var tries int64
	for _, u := range uses {
		tries += u.Tries
	}
	for _, u := range uses {
		share := ratio(u.Tries, tries)
		if u.Failed > 0 || u.LeftOut > 0 || share < 0.8/float64(len(uses)) {
			fmt.Fprintf(w, "\ngateway %s, one of %d addresses, took %.0f%% of the tries; %d failed, and it was routed round as dead %d times",
				u.Address, len(uses), 100*share, u.Failed, u.LeftOut)
		}
	}
	fmt.Fprintln(w)
}

func newTable(w io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
}

func (p *Phase) print(w io.Writer) {
	fmt.Fprintf(w, "\n%s, from second %d to %d\n", p.Name, p.From, p.To)
	if p.Invalid != "" {
		fmt.Fprintln(w, "  INVALID:", p.Invalid)
	}
	table := newTable(w)
	fmt.Fprintln(table, "\toffered/s\tdecided/s\tsucceeded\tp50\tp99\tp99.9\tmax\tretried\trefused\tunanswered\t")
	row := func(name string, f Figures) {
		if f.Calls > 0 {
			fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.1f%%\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t\n",
				name, f.Offered, f.Goodput, 100*f.Succeeded, f.P50, f.P99, f.P999, f.Max, f.Retried, f.Refused, f.Unanswered)
		}
	}
	row("writes", p.Writes)
	row("reads", p.Reads)
	row("sale", p.Sale)
	row("sale reads", p.SaleReads)
	row("batch", p.Batch)
	row("beside it", p.Beside)
	row("old writes", p.OldWrites)
	row("old reads", p.OldReads)
	row("journey holds", p.JourneyHolds)
	row("journey sales", p.JourneySales)
	row("order writes", p.Orders)
	row("searches", p.Searches)
	table.Flush()
	p.WriteStages.print(w)
	if p.Refusals > 0 {
		fmt.Fprintf(w, "  %d tries got 429, 99%% of them within %v; once admitted, writes took p50 %v and p99 %v\n",
			p.Refusals, p.RefusalP99, p.Writes.AdmittedP50, p.Writes.AdmittedP99)
	}
	fmt.Fprintf(w, "  %v\n", p.Followers)
	fmt.Fprintf(w, "  longest gap %v; for new holds %v; %v\n", p.Gap, p.HoldGap, p.Elections)
	fmt.Fprintf(w, "  the generator made %d tries, %.0f%% over HTTP/1.1; it sent 99%% within %v, and all within %v\n", p.Tries, 100*p.HTTP1, p.Lag, p.MostLag)
	if p.Cost.Generator.Processes > 0 {
		p.printCost(w)
	}
}

func (s WriteStages) print(w io.Writer) {
	if s == (WriteStages{}) {
		return
	}
	table := newTable(w)
	fmt.Fprintf(table, "a write's ms\tall\t%s\t\n", strings.Join(series.StageNames[:], "\t"))
	row := func(name string, stages series.Stages) {
		fmt.Fprintf(table, "%s\t%.1f\t", name, float64(stages.Total()))
		for _, ms := range stages {
			fmt.Fprintf(table, "%.1f\t", ms)
		}
		fmt.Fprintln(table)
	}
	row("typical", s.Typical)
	row("slowest 1%", s.Slow)
	row("slowest 0.1%", s.Slowest)
	table.Flush()
}

func (e *Elections) String() string {
	if e == nil {
		return "elections not counted"
	}
	return fmt.Sprintf("%d elections, at most %d on a route", e.Total, e.Most)
}

func (p *Phase) printCost(w io.Writer) {
	c, table := &p.Cost, newTable(w)
	fmt.Fprintln(table, "\tprocesses\tcores\tmemory\tlargest\t")
	use := func(name string, u Use) {
		if u != (Use{}) {
			fmt.Fprintf(table, "%s\t%d\t%.2f\t%d MB\t%d MB\t\n", name, u.Processes, u.Cores, u.MemoryBytes/1e6, u.PeakBytes/1e6)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(c.Kinds)) {
		use(kind, c.Kinds[kind])
	}
	use("cluster", c.Cluster)
	use("generator", c.Generator)
	table.Flush()
	fmt.Fprintf(w, "  the generator's machine had %.1f cores busy in all, and lost %.1f to its host; the generator waited for %.1f\n",
		c.Machine.Busy, c.Machine.Stolen, c.Machine.Wanted)
	if c.Kinds == nil {
		fmt.Fprintln(w, "  the cluster's cost was not measured")
		return
	}
	fmt.Fprintf(w, "  the cluster had %d MB of memory at most\n", c.MostMemory/1e6)
	if len(c.Unheard) > 0 {
		fmt.Fprintf(w, "  those figures are WITHOUT the work of %s, which did not answer\n", strings.Join(c.Unheard, ", "))
	}
	c.Disk.print(w, c.RouteBytes)
	if len(c.Stale) > 0 {
		fmt.Fprintf(w, "  the counts below are DOUBTFUL: %s did not tell theirs in time\n", strings.Join(c.Stale, ", "))
	}
	if o := p.Overall; o.StoreWrites > 0 {
		fmt.Fprintf(w, "  for each write: %.2f store writes (%s parts, %s items, %.0f B), %.2f empty ones, %.2f store reads (%s parts, %.0f B), %.2f messages in %.2f letters\n",
			o.StoreWrites, known("%.2f", o.WriteParts), known("%.2f", o.StoreItems), o.BytesWritten, o.StorePolls,
			o.StoreReads, known("%.2f", o.ReadParts), o.BytesRead, o.Messages, o.Letters)
		fmt.Fprintf(w, "  bytes on disk for each write: %s; bytes sent to the store for each byte logged: %.1f\n", known("%.0f", o.DiskBytes), o.Amplification)
	}
	if p.PerRead.StoreReads > 0 {
		fmt.Fprintf(w, "  for each read: %.2f store reads (%.0f B)\n", p.PerRead.StoreReads, p.PerRead.BytesRead)
	}
}

// known formats a figure that is zero only if it was not measured.
func known(format string, value float64) string {
	if value == 0 {
		return "unknown"
	}
	return fmt.Sprintf(format, value)
}

// printSummary ends with the phase that the scenario is about: of several, the one with the longest gap.
// It stays under 1,500 characters, for tools that keep only the end of the output.
func (r *Result) printSummary(w io.Writer) {
	switch {
	case r.Scenario == Machines:
		r.printMachines(w)
		return
	case r.Scenario == Day:
		r.printDay(w)
		return
	case r.Sleeping != nil:
		r.printSleeping(w)
		return
	}
	var p *Phase
	for i := range r.Phases {
		q := &r.Phases[i]
		if q.Name != r.Scenario {
			continue
		}
		if p == nil || q.HoldGap.Length > p.HoldGap.Length {
			p = q
		}
		if q.Recovery != nil && r.Orders != nil && r.Workload.Rate == 0 {
			fmt.Fprintf(w, "%s %d: every journey settled within %v; journey hold p99 %v; %v\n", q.Name, i, r.settling(q), q.JourneyHolds.P99, q.Elections)
		} else if q.Recovery != nil {
			fmt.Fprintf(w, "%s %d: gap for new holds %v; %v; write p99 %v; %s\n", q.Name, i, q.HoldGap, q.Elections, q.Writes.P99, r.backToNormal(*q.Recovery))
		}
	}
	if r.printOrders(w, p); p == nil {
		return
	}
	r.printScenario(w, p)
	flag := ""
	if r.Err() != nil {
		flag = " (FAILED: do not quote)"
	}
	fmt.Fprintln(w, r.verdict())
	refused, unanswered := p.undecided()
	fmt.Fprintf(w, "%.0f writes/s, %.0f reads/s, %d unanswered, %d refused, longest gap %v\n",
		p.Writes.Goodput+p.OldWrites.Goodput+p.JourneyHolds.Goodput+p.JourneySales.Goodput+p.Orders.Goodput,
		p.Reads.Goodput+p.OldReads.Goodput+p.Searches.Goodput, unanswered, refused, p.Gap.Length)
	p.summarizeCost(w)
	p.WriteStages.print(w)
	fmt.Fprintf(w, "%v%s\n", p.Followers, flag)
	waits := func(name string, f Figures) {
		if f.Calls > 0 {
			fmt.Fprintf(w, "%[1]s p50 %[2]v, %[1]s p99 %[3]v, %[1]s p99.9 %[4]v%[5]s\n", name, f.P50, f.P99, f.P999, flag)
		}
	}
	waits("old read", p.OldReads)
	waits("old write", p.OldWrites)
	waits("read", p.Reads)
	waits("write", p.Writes)
	waits("journey sale", p.JourneySales)
	waits("journey hold", p.JourneyHolds)
}

func (r *Result) verdict() string {
	verdict := "valid, and every answer right"
	if err := r.Err(); err != nil {
		verdict = fmt.Sprintf("FAILED: %.400s", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	if r.Check != nil {
		verdict = fmt.Sprintf("%d wrong answers; %s", r.Check.Violations()-r.Check.Late, verdict)
	}
	return verdict
}

func (r *Result) backToNormal(seconds int) string {
	if seconds < 0 {
		return "never back to normal"
	}
	return fmt.Sprintf("back to normal (p99 was %v before) after %d s", r.Phases[0].Writes.P99, seconds)
}

func (c *Cost) coresByKind(separator string) string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(c.Kinds)) {
		parts = append(parts, fmt.Sprintf("%s %.2f", kind, c.Kinds[kind].Cores))
	}
	return strings.Join(parts, separator)
}

func (p *Phase) summarizeCost(w io.Writer) {
	c := &p.Cost
	fmt.Fprintf(w, "%s cores, %s MB, %s MB at most", known("%.2f", c.Cluster.Cores),
		known("%.0f", float64(c.Cluster.MemoryBytes)/1e6), known("%.0f", float64(c.MostMemory)/1e6))
	if len(c.Unheard) > 0 {
		fmt.Fprintf(w, ", WITHOUT %.100s", strings.Join(c.Unheard, ", "))
	}
	if c.Kinds != nil {
		fmt.Fprint(w, "; ", c.coresByKind("; "))
	}
	fmt.Fprintf(w, "\n%s store writes (%s parts), %.2f empty ones, %.2f store reads and %s letters a write\n",
		known("%.2f", p.Overall.StoreWrites), known("%.2f", p.Overall.WriteParts), p.Overall.StorePolls, p.Overall.StoreReads, known("%.2f", p.Overall.Letters))
	fmt.Fprintf(w, "generator %.2f cores, %d MB, 99%% sent within %v and all within %v; its machine had %.1f cores busy and %.1f stolen\n",
		c.Generator.Cores, c.Generator.MemoryBytes/1e6, p.Lag, p.MostLag, c.Machine.Busy, c.Machine.Stolen)
}

// churn says how much moved in a phase. If it grows when everything is slow, the cluster flaps.
func (p *Phase) churn() string {
	if p.Cost.Counters == nil {
		return fmt.Sprintf("%v; launches not counted", p.Elections)
	}
	return fmt.Sprintf("%v; %d launches", p.Elections, p.Cost.Counters[admin.WorkersStarted])
}

func (r *Result) printScenario(w io.Writer, p *Phase) {
	before := &r.Phases[0]
	switch {
	case r.Scenario == Sale:
		fmt.Fprintf(w, "sale: %.0f writes/s at p99 %v; the other routes went from %v to %v (%+.1f%%)\n",
			p.Sale.Goodput, p.Sale.P99, before.Writes.P99, p.Writes.P99, 100*(p.Writes.P99/before.Writes.P99-1))
	case r.Scenario == OnSale:
		fmt.Fprintf(w, "on-sale: %.0f writes/s at p99 %v, %.0f reads/s at p99 %v, %d events/s at p99 %v; the usual writes went from %v to %v\n",
			p.Sale.Goodput, p.Sale.P99, p.SaleReads.Goodput, p.SaleReads.P99, p.Watchers.Writes/(p.To-p.From), p.Watchers.P99, before.Writes.P99, p.Writes.P99)
	case r.Scenario == Neighbours:
		fmt.Fprintf(w, "neighbours: write p99 went from %v to %v, and on the batch's route from %v to %v; the batch's was %v; %d entries/s exported\n",
			before.Writes.P99, p.Writes.P99, before.Beside.P99, p.Beside.P99, p.Batch.P99, p.Exported/(p.To-p.From))
	case r.Consumed != nil:
		r.printConsumer(w, p)
	case slices.Contains(MoveScenarios, r.Scenario):
		r.printMoves(w, p)
	case r.Slowdown > 0:
		fmt.Fprintf(w, "%s: writes had a p99 of %v before, and %v from %v after it began: ratio %.2f\n",
			p.Name, before.Writes.P99, p.Writes.P99, Onset, float64(r.Slowdown))
		fmt.Fprintf(w, "before: %s. At the onset: %s. From then on: %s\n", before.churn(), r.Phases[1].churn(), p.churn())
	case r.Recovery != nil:
		if r.Scenario == Flood {
			r.printFlood(w, p)
		}
		fmt.Fprintf(w, "overload: %.0f writes/s offered, %.0f decided (%.0f before), admitted p99 %v, %.1f%% refused for good; %s\n",
			p.Writes.Offered, p.Writes.Goodput, before.Writes.Goodput, p.Writes.AdmittedP99, 100*ratio(p.Writes.Refused, p.Writes.Calls), r.backToNormal(*r.Recovery))
	}
}
