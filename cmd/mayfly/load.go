//go:build linux

package main

import (
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// loadCommands are those that put load on a cluster.
func loadCommands() []*cobra.Command {
	return []*cobra.Command{benchCommand(), chaosCommand(), mistakenWorkerCommand()}
}

// inMemory is where many machines keep their data, since one disk would have to take the syncs of all.
const inMemory = "/dev/shm"

// fleetPatience is how long they may take to be ready.
const fleetPatience = 3 * time.Minute

// loadFlags are what bench and chaos share: which cluster to load, with what,
// and where the results go.
type loadFlags struct {
	workload bench.Workload
	streams  bench.StreamConfig
	target   bench.Target
	ca       string
	data     string
	log      string
	upFlags  []string
	history  string
	past     byteSize
	program  string
	layout   spawn.Layout
	procs    int
	cores    int
	output
}

func (f *loadFlags) register(cmd *cobra.Command, rate, echoes float64, maxLag time.Duration) {
	flags, w := cmd.Flags(), &f.workload
	flags.SortFlags = false
	flags.StringVar((*string)(&w.Profile), "profile", string(bench.Heavy), "the kind of `day`: heavy or light")
	flags.Float64Var(&w.Rate, "rate", rate, "writes a second")
	flags.Float64Var(&w.Orders, "orders", w.Orders, "so many more `customers` a second, who search, book returns with cars, and change them; --rate 0 leaves only those")
	// --rough tests more promises, and gains no speed. It is off in bench because it is no real day. Turn it on to test
	// journeys, as chaos does. See journal/decisions/real-day.md.
	flags.BoolVar(&w.Rough, "rough", w.Rough, "those customers fight over seats, change and abandon far more, and have sailings cancelled")
	flags.Float64Var(&w.ReadsPerWrite, "reads-per-write", 1, "reads for each write")
	flags.IntVar(&f.target.Routes, "routes", 0, "load route-1 to route-`N` (default: 20, or all that a running cluster has)")
	flags.Uint64Var(&w.Seed, "seed", 0, "seed of the workload (default: a fresh one)")
	flags.Float64Var(&w.Zipf, "zipf", 0, "skew of the traffic over the routes; 0 is none (default: 0.8, or 1 on a light day)")
	flags.IntVar(&w.Details, "details", 0, "give every booking this many `bytes` of random details (default: as the profile has it)")
	flags.DurationVar(&w.RetryEvery, "retry-every", 0, "customers try again this long after a refusal (default: as the profile says, but 100ms in the scenarios retries and flood)")
	flags.DurationVar(&w.RetryFor, "retry-for", 0, "customers give up when they have been refused for this long (default: never, but 3s in the scenarios retries and flood)")
	flags.IntVar(&w.GiveUp, "give-up", 0, "customers give up after `N` refusals in a row (default: never, but in an overload 3, or 1 on a light day)")
	// Followers add the load of long polls, and check the log as it grows. They are off on a light day, so that it
	// stays comparable with the old figures. Turn them on to time what followers see. They gain no speed. See
	// journal/decisions/load-generator.md.
	flags.BoolVar(&w.Follow, "follow", false, "follow every route's log as server-sent events; --follow=false does not (default: on a heavy day)")
	// --feed times and checks what a feed's consumer sees. It is off because it costs about 57 µs a write, which the main
	// job's figures do not have. Turn it on to size a cluster that has a consumer. See journal/decisions/feed.md.
	flags.IntVar(&w.Feed, "feed", 0, "follow by a feed in `N` parts, in place of the logs")
	flags.Var(&f.past, "past", "first grow each route to this size, through the API (default: 100kB, or 0 on a light day)")
	flags.IntVar(&w.PastRoutes, "past-routes", 0, "grow only route-1 to route-`N` (default: all)")
	flags.Float64Var(&w.OldShare, "old", 0.05, "`share` of reads and of new customers that turn to a past booking, where a route has any")
	// --old-rate loads a route's cold state, and gains no speed. It is off because an ordinary day has few such
	// calls. Use it to test a new leader of a large route. See journal/decisions/cold-leader.md.
	flags.Float64Var(&w.OldRate, "old-rate", 0, "so many more `calls` a second on the past bookings of each route that has any")
	flags.Float64Var(&w.OldWrites, "old-writes", 0.33, "`share` of --old-rate that are refunds; the rest are reads")
	// --revisit saves growing a large past again; the time saved was not measured. It is off because another run on
	// those sailings would spoil the check. Use it with --data. It has no journal entry; see docs/internals/bench.md.
	flags.BoolVar(&w.Revisit, "revisit", false, "count the sailings of earlier runs as old ones; no other run may be using them")
	// Retiring bounds the state of a long run; its effect on speed was not measured. It is off because it takes away
	// the past that old calls turn to. Use it to watch for growth. See journal/decisions/growth.md.
	flags.DurationVar(&w.RetireAfter, "retire-after", 0, "retire each sailing this long after it fills (default: never)")
	flags.Float64Var(&w.Echoes, "echoes", echoes, "`share` of writes that are sent twice, to test at-most-once")
	flags.IntVar(&w.Connections, "connections", 14000, "most HTTP/1.1 connections to the gateways")
	flags.IntVar((*int)(&w.HTTP), "http", 0, "HTTP `version`: 1 or 2, or 0 for both (default: both, or 2 on a light day)")
	flags.DurationVar(&w.MaxLag, "max-lag", maxLag, "a phase is invalid if one try in a hundred is sent later than this")
	flags.StringVar(&f.history, "history", "", "save the history in this `file` (default: only if a promise is broken)")
	f.registerStreams(flags)
	f.output.register(flags)

	flags.StringVar(&f.target.Admin, "admin", "", "drive the running cluster with this admin `address`, instead of starting one")
	flags.StringSliceVar(&f.target.Gateways, "gateway", nil, "with --admin: gateway `addresses` (default: all)")
	flags.StringVar(&f.ca, "ca", "", "with --admin: use TLS, and trust this `file`")
	flags.StringVar(&f.program, "program", "", "start the cluster with this mayfly `program`, which may be of another build (default: this one)")
	flags.StringVar(&f.data, "data", "", "the started cluster's `folder`, which is kept (default: a temporary one)")
	flags.StringVar(&f.log, "log", "", "save the started cluster's output in this `file`")
	flags.IntVar(&f.cores, "cluster-cores", 0, "run the started cluster on `N` of the cores, and the generator on the others (default: they share all)")
	flags.IntVar(&f.layout.Machines, "machines", 0, "start `N` machines on loopback addresses, with their data in "+inMemory+" unless --data is given (default: a lone one)")
	flags.IntVar(&f.layout.Shards, "shard-machines", 0, "how many of them have a shard (default: a fifth, and at least 5)")
	flags.IntVar(&f.layout.Fronts, "front-machines", 0, "how many have a gateway and a mailbox server; the rest have a launcher (default: a tenth, and at least 3)")
	flags.IntVar(&f.layout.Zones, "zones", 0, "deal those machines to `N` zones (default: none)")
	flags.IntVar(&f.procs, "machine-procs", 2, "GOMAXPROCS of those machines' programs")

	upCommand().Flags().VisitAll(func(up *pflag.Flag) {
		if flags.Lookup(up.Name) == nil && up.Name != "listen" {
			flags.AddFlag(&pflag.Flag{Name: up.Name, NoOptDefVal: up.NoOptDefVal, Hidden: true, Value: passedOn{up, &f.upFlags}})
		}
	})
}

// applyProfile fills in what the command line left to the profile.
func (f *loadFlags) applyProfile(flags *pflag.FlagSet) {
	w := &f.workload
	defaults := w.Profile.Defaults()
	if !flags.Changed("zipf") {
		w.Zipf = defaults.Zipf
	}
	if !flags.Changed("http") {
		w.HTTP = defaults.HTTP
	}
	if !flags.Changed("follow") {
		w.Follow = defaults.Follow
	}
	w.Past = int(f.past)
	if !flags.Changed("past") {
		w.Past = defaults.Past
	}
}

// describe adds to a result what it should say of the cluster that was started for it.
func (f *loadFlags) describe(result *bench.Result, t *bench.Target, own *spawn.Cluster) {
	result.Flags = f.publicFlags()
	if t.Fleet != nil {
		own = t.Fleet.Front()
	}
	if own != nil {
		result.Build = commitOf(own.Program)
	}
}

// commitOf returns the commit that a program was built from, if it says.
func commitOf(program string) string {
	info, err := buildinfo.ReadFile(program)
	if err != nil {
		return ""
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	if settings["vcs.modified"] == "true" {
		return settings["vcs.revision"] + " with changes"
	}
	return settings["vcs.revision"]
}

// passedOn is a flag of `up`, given to another command.
type passedOn struct {
	up   *pflag.Flag
	args *[]string
}

func (p passedOn) String() string { return "" }
func (p passedOn) Type() string   { return p.up.Value.Type() }

func (p passedOn) Set(value string) error {
	*p.args = append(*p.args, "--"+p.up.Name+"="+value)
	return p.up.Value.Set(value)
}

// upFlag returns the value that is passed on for a flag of `up`, or "".
func (f *loadFlags) upFlag(name string) (value string) {
	for _, flag := range f.upFlags {
		if given, ok := strings.CutPrefix(flag, "--"+name+"="); ok {
			value = given
		}
	}
	return value
}

// publicFlags returns the cluster's flags for a result, without the URLs, which may hold passwords.
func (f *loadFlags) publicFlags() (flags []string) {
	for _, flag := range f.upFlags {
		if scheme, _, ok := strings.Cut(flag, "://"); ok {
			flag = scheme + "://..."
		}
		flags = append(flags, flag)
	}
	return flags
}

// A loadRun uses a cluster, which own is if a lone machine was started for the purpose. It
// reports whether the history shows a broken promise.
type loadRun func(t *bench.Target, own *spawn.Cluster) (broken bool, err error)

// with provides a cluster and a place for the history, and clears up after run.
func (f *loadFlags) with(cmd *cobra.Command, run loadRun) error {
	f.applyProfile(cmd.Flags())
	if f.workload.Seed == 0 {
		f.workload.Seed = 1 + rand.Uint64N(1<<48)
	}
	if err := f.workload.Check(); err != nil {
		return err
	}
	parent := ""
	if f.layout.Machines != 0 {
		parent = inMemory
	} else if f.layout != (spawn.Layout{}) || cmd.Flags().Changed("machine-procs") {
		return errors.New("--shard-machines, --front-machines, --zones and --machine-procs go with --machines")
	}
	dir, err := os.MkdirTemp(parent, "mayfly-"+cmd.Name()+"-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	target, own, err := f.cluster(cmd.Context(), dir, cmd.ErrOrStderr())
	if own != nil {
		defer own.Stop()
	}
	if target != nil && target.Fleet != nil {
		defer target.Fleet.Stop()
	}
	if err != nil {
		return err
	}
	keep := f.history != ""
	if !keep {
		f.history = filepath.Join(os.TempDir(), filepath.Base(dir)+".history")
	}
	broken, err := f.withStreams(cmd, run)(target, own)
	if keep || broken {
		fmt.Fprintln(cmd.ErrOrStderr(), "the history is in", f.history)
	} else {
		os.Remove(f.history)
	}
	return err
}

func (f *loadFlags) cluster(ctx context.Context, dir string, progress io.Writer) (*bench.Target, *spawn.Cluster, error) {
	if f.target.Admin != "" {
		return &f.target, nil, f.connect(ctx)
	}
	if f.target.Routes > 0 {
		f.upFlags = append(f.upFlags, "--routes="+strconv.Itoa(f.target.Routes))
	}
	opts := spawn.Options{Program: f.program, Dir: f.data, Flags: f.upFlags}
	if opts.Dir == "" {
		opts.Dir = filepath.Join(dir, "data")
	}
	if f.cores != 0 {
		var err error
		if opts.Cores, err = spawn.SetAside(f.cores); err != nil {
			return nil, nil, fmt.Errorf("--cluster-cores: %w", err)
		}
	}
	if f.log != "" {
		log, err := os.Create(f.log)
		if err != nil {
			return nil, nil, err
		}
		opts.Log = log // open until this process ends
	}
	fmt.Fprintln(progress, "starting a cluster in", opts.Dir)
	if f.layout.Machines != 0 {
		target, err := f.startFleet(ctx, opts)
		if err == nil {
			fmt.Fprintln(progress, "one of its admin ports is", target.Admin)
		}
		return target, nil, err
	}
	own, err := spawn.Start(ctx, opts)
	if err != nil {
		return nil, nil, err
	}
	target, err := bench.Own(ctx, own)
	return target, own, err
}

func (f *loadFlags) startFleet(ctx context.Context, opts spawn.Options) (*bench.Target, error) {
	if f.procs < 1 {
		return nil, errors.New("--machine-procs must be at least 1")
	}
	opts.Env = []string{"GOMAXPROCS=" + strconv.Itoa(f.procs)}
	ctx, cancel := context.WithTimeout(ctx, fleetPatience)
	defer cancel()
	fleet, err := spawn.StartFleet(ctx, f.layout, opts)
	if err != nil {
		return nil, err
	}
	target, err := bench.OwnFleet(ctx, fleet)
	if err != nil {
		fleet.Stop()
	}
	return target, err
}

func (f *loadFlags) connect(ctx context.Context) (err error) {
	if len(f.upFlags) > 0 || f.data != "" || f.program != "" || f.layout.Machines != 0 || f.cores != 0 {
		return errors.New("--data, --program, --machines, --cluster-cores and the flags of `up` do not apply to the running cluster at --admin")
	}
	var ca []byte
	if f.ca != "" {
		if ca, err = text.ReadFile(f.ca); err != nil {
			return err
		}
	}
	if err := f.target.Secure(string(ca)); err != nil {
		return err
	}
	return f.target.Connect(ctx)
}

// output says how a result is given.
type output struct {
	json    bool
	file    string
	compact bool
}

func (o *output) register(flags *pflag.FlagSet) {
	// --json is for scripts, and is off because people read the text more easily. It has no gain to measure, and no
	// journal entry.
	flags.BoolVar(&o.json, "json", false, "print the result as JSON")
	flags.StringVar(&o.file, "out", "", "also save the result as JSON in this `file`")
	// --compact brings a result down to about 12 kB a minute (docs/internals/bench.md; it has no journal entry). It is off
	// because the histograms are then gone. Use it for a result that is to be kept in the repository.
	flags.BoolVar(&o.compact, "compact", false, "leave each second's histograms out of the JSON")
}

// A report is the result of bench or of chaos.
type report interface {
	Print(io.Writer)
	Compact()
}

func (o *output) give(w io.Writer, result report) error {
	if !o.json {
		result.Print(w)
	}
	if o.compact {
		result.Compact()
	}
	data, err := json.Marshal(result)
	if err == nil && o.json {
		_, err = fmt.Fprintf(w, "%s\n", data)
	}
	if err == nil && o.file != "" {
		err = os.WriteFile(o.file, data, 0o644)
	}
	return err
}

// A byteSize is a flag such as 200MB.
type byteSize int

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.Bytes(uint64(*s))
}

func (s *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > 8e9 {
		return errors.New("want a size such as 200MB, and at most 8GB")
	}
	*s = byteSize(n)
	return nil
}
