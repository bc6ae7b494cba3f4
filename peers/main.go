// Command peers measures PostgreSQL, dragonboat, etcd and NATS JetStream on Ferrybook's
// seat-hold workload under an injected storage delay. See README.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"
)

var (
	rate    = flag.Float64("rate", 4000, "offered writes per second")
	runs    = flag.Int("runs", 1, "runs, each on a fresh cluster")
	warmup  = flag.Duration("warmup", 5*time.Second, "unmeasured load before each run")
	measure = flag.Duration("measure", 20*time.Second, "measured part of each run")
	// -failover times a peer's recovery, and gains nothing. It is off because a run measures one thing. Use it to
	// compare with Mayfly's storms. It has no journal entry; see README.md here.
	kill     = flag.Bool("failover", false, "measure failover after kill -9 instead of latency")
	linger   = flag.Duration("linger", 0, "postgres, etcd: put requests that arrive within this time in one transaction; 0 is one each (default: by rate)")
	conns    = flag.Int("conns", 0, "postgres: connections; etcd: transactions in flight (default: by rate)")
	workers  = flag.Int("workers", 0, "dragonboat: step workers, and Pebble logs, per host; 64 at most (default: by rate)")
	streams  = flag.Int("streams", 0, "jetstream: streams that the routes are dealt over, each a Raft group (default: by rate)")
	subjects = flag.Int("subjects", 10_000, "jetstream-appends: subjects that are appended to")
	tickMs   = flag.Uint64("tick", 200, "dragonboat: RTTMillisecond; a heartbeat is 2 ticks, the election timeout 10")
	// What Tan gains was not measured, or not recorded. It is off because the published comparison used Pebble. Turn
	// it on to see whether Dragonboat does better with it. It has no journal entry; see journal/measurements/runs-on-one-machine.md.
	useTan = flag.Bool("tan", false, "dragonboat: use the Tan log store (a log per shard) instead of Pebble")
)

// A peer is a running system under test, with its client.
type peer interface {
	// send submits r without waiting; r.finish is called with the answer.
	send(r *request)
	close()
}

// A replicated peer can lose a member.
type replicated interface {
	// killLeader kills the member that leads the most groups. It returns
	// one route from each Raft group, and how many groups lost their leader.
	killLeader() (routes []uint32, lost int)
}

var peers = map[string]func(*cluster) peer{
	"postgres":          startPostgres,
	"dragonboat":        startDragonboat,
	"etcd":              startEtcd,
	"jetstream":         startJetStream,
	"jetstream-appends": startJetStreamAppends,
}

func main() {
	log.SetFlags(0)
	flag.Usage = func() {
		log.Print("usage: peers [flags] postgres|etcd|dragonboat|jetstream|jetstream-appends|floors")
		flag.PrintDefaults()
	}
	flag.Parse()
	switch name := flag.Arg(0); name {
	case "floors":
		printFloors()
	case "dragonboat-member":
		serveDragonboat(parseMember(flag.Args()[1:]))
	case "etcd-member":
		serveEtcd(parseMember(flag.Args()[1:]))
	case "jetstream-member":
		serveJetStream(parseMember(flag.Args()[1:]))
	default:
		if peers[name] == nil {
			flag.Usage()
			os.Exit(2)
		}
		if *kill && name == "postgres" {
			log.Fatal("postgres runs as one copy, so it has no failover to measure")
		}
		if *kill && strings.HasPrefix(name, "jetstream") {
			log.Fatal("this harness does not measure jetstream's failover")
		}
		fmt.Printf("# %s, %.0f writes/s for %v, %s\n", name, *rate, *measure, tune(name))
		if wrong := bench(peers[name]); wrong > 0 {
			log.Fatalf("%d answers were wrong", wrong)
		}
	}
}

// tune gives the flags that were left out the values that suit a peer best at
// the offered rate, and describes the settings that matter to it.
func tune(name string) string {
	given := map[string]bool{}
	flag.Visit(func(f *flag.Flag) { given[f.Name] = true })
	suggest := func(name, value string) string {
		if !given[name] {
			check(flag.Set(name, value))
		}
		return fmt.Sprintf("-%s %v ", name, flag.Lookup(name).Value)
	}
	switch light := *rate <= 4000; {
	case name == "postgres":
		return suggest("linger", "1ms") + suggest("conns", "300")
	case strings.HasPrefix(name, "jetstream"):
		return suggest("streams", "64")
	case name == "etcd" && light:
		return suggest("linger", "0") + suggest("conns", "4000")
	case name == "etcd":
		return suggest("linger", "2ms") + suggest("conns", "200")
	case light:
		return suggest("workers", "64")
	}
	return suggest("workers", "16")
}

// bench prints each run, and returns how many answers were wrong.
func bench(start func(*cluster) peer) (wrong int) {
	var results []result
	for i := range *runs {
		func() {
			c := newCluster()
			defer c.stop()
			p := start(c)
			defer p.close()
			if *kill {
				fmt.Printf("run %d  %s\n", i+1, runFailover(p))
				return
			}
			res := runLoad(c, p)
			results, wrong = append(results, res), wrong+res.check.wrong
			fmt.Printf("run %d  %v  %v\n", i+1, res, res.check)
		}()
	}
	if len(results) > 1 {
		fmt.Println("median", summarize(results, len(results)/2))
		fmt.Println("worst ", summarize(results, len(results)-1))
	}
	return wrong
}

// summarize takes, for each figure separately, the rank-th best of the runs.
func summarize(results []result, rank int) result {
	pick := func(get func(result) float64) float64 {
		var v []float64
		for _, r := range results {
			v = append(v, get(r))
		}
		slices.Sort(v)
		return v[rank]
	}
	return result{
		p50:         pick(func(r result) float64 { return r.p50 }),
		p99:         pick(func(r result) float64 { return r.p99 }),
		p999:        pick(func(r result) float64 { return r.p999 }),
		achieved:    -pick(func(r result) float64 { return -r.achieved }),
		errors:      pick(func(r result) float64 { return r.errors }),
		serverCores: pick(func(r result) float64 { return r.serverCores }),
		clientCores: pick(func(r result) float64 { return r.clientCores }),
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// await polls try until it succeeds, for a minute at most.
func await(try func() error) {
	deadline := time.Now().Add(time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			panic(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
