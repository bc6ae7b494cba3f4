package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the result as text. Its last lines are a summary.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s: %d routes, %.0f writes/s, %g reads a write, %d old sailings, seed %d %s\n",
		r.Scenario, r.Routes, r.Workload.Rate, r.Workload.ReadsPerWrite, r.OldSailings, r.Workload.Seed, strings.Join(r.Flags, " "))
	if of := r.Workload.Part.Of; of > 1 {
		fmt.Fprintf(w, "%d of %d parts\n", r.Parts, of)
		if r.Parts < of {
			fmt.Fprintln(w, "the figures for each write are right only once 'mayfly bench report' has summed all the parts")
		}
	}
	for i := range r.Phases {
		r.Phases[i].print(w)
	}
	for _, s := range r.Sweeps {
		fmt.Fprintf(w, "\nsweep of %d routes at second %g: half had written after %v, 99%% after %v, the last after %v; %d never did\n",
			s.Routes, s.At, s.Waits.Quantile(0.5), s.Waits.Quantile(0.99), s.Waits.Quantile(1), s.Silent)
	}
	if fmt.Fprintln(w); r.Check != nil {
		r.Check.Print(w)
		fmt.Fprintln(w)
	}
	r.printSummary(w)
}

func (p *Phase) print(out io.Writer) {
	fmt.Fprintf(out, "\n%s, from second %d to %d\n", p.Name, p.From, p.To)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "\toffered/s\tdecided/s\tsucceeded\tp50\tp99\tp99.9\tmax\tretried\trefused\tunanswered\t")
	row := func(name string, f Figures) {
		if f.Calls > 0 {
			fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%.1f%%\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t\n",
				name, f.Offered, f.Goodput, 100*f.Succeeded, f.P50, f.P99, f.P999, f.Max, f.Retried, f.Refused, f.Unanswered)
		}
	}
	row("writes", p.Writes)
	row("reads", p.Reads)
	row("sale", p.Sale)
	w.Flush()
	fmt.Fprintf(out, "  longest gap %v, on %s; the generator sent 99%% of calls within %v\n", p.Gap.Length, p.Gap.Route, p.Lag)
	if p.Cost.Generator.Processes == 0 {
		return
	}

	fmt.Fprintln(w, "\tprocesses\tcores\tmemory\tlargest\t")
	use := func(name string, u Use) {
		fmt.Fprintf(w, "%s\t%d\t%.2f\t%d MB\t%d MB\t\n", name, u.Processes, u.Cores, u.MemoryBytes/1e6, u.PeakBytes/1e6)
	}
	for _, kind := range slices.Sorted(maps.Keys(p.Cost.Kinds)) {
		use(kind, p.Cost.Kinds[kind])
	}
	use("cluster", p.Cost.Cluster)
	use("generator", p.Cost.Generator)
	w.Flush()
	o := p.Overall
	fmt.Fprintf(out, "  for each write: %.2f store writes (%.0f B), %.2f empty ones, %.2f store reads (%.0f B), %.2f messages in %.2f letters\n",
		o.StoreWrites, o.BytesWritten, o.StorePolls, o.StoreReads, o.BytesRead, o.Messages, o.Letters)
	fmt.Fprintf(out, "  bytes written for each byte logged: %.1f\n", o.Amplification)
}

// printSummary ends with the phase that the scenario is about.
func (r *Result) printSummary(w io.Writer) {
	i := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Name == r.Scenario })
	if i < 0 {
		return
	}
	p, before := &r.Phases[i], &r.Phases[0]
	switch {
	case r.Scenario == Sale:
		fmt.Fprintf(w, "sale: %.0f writes/s at p99 %v; the other routes went from %v to %v (%+.1f%%)\n",
			p.Sale.Goodput, p.Sale.P99, before.Writes.P99, p.Writes.P99, 100*(p.Writes.P99/before.Writes.P99-1))
	case r.Recovery != nil:
		back := fmt.Sprintf("back to normal after %d s", *r.Recovery)
		if *r.Recovery < 0 {
			back = "never back to normal"
		}
		fmt.Fprintf(w, "overload: %.0f writes/s offered, %.0f decided (%.0f before), %d refused; %s\n",
			p.Writes.Offered, p.Writes.Goodput, before.Writes.Goodput, p.Writes.Refused, back)
	}
	verdict := "every answer right"
	if err := r.Err(); err != nil {
		verdict = "FAILED: " + err.Error()
	}
	fmt.Fprintf(w, "%.0f writes/s, %.0f reads/s, %d unanswered, %d refused, longest gap %v, %s\n", p.Writes.Goodput, p.Reads.Goodput,
		p.Writes.Unanswered+p.Reads.Unanswered+p.Sale.Unanswered, p.Writes.Refused+p.Reads.Refused+p.Sale.Refused, p.Gap.Length, verdict)
	fmt.Fprintf(w, "%.2f cores, %d MB, %.2f store writes and %.2f letters a write; generator %.2f cores\n",
		p.Cost.Cluster.Cores, p.Cost.Cluster.MemoryBytes/1e6, p.Overall.StoreWrites, p.Overall.Letters, p.Cost.Generator.Cores)
	fmt.Fprintf(w, "read p50 %v, read p99 %v, read p99.9 %v\n", p.Reads.P50, p.Reads.P99, p.Reads.P999)
	fmt.Fprintf(w, "write p50 %v, write p99 %v, write p99.9 %v\n", p.Writes.P50, p.Writes.P99, p.Writes.P999)
}
