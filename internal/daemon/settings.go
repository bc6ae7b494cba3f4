package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/postgres"
)

// The environment holds what must not be seen on a command line.
const (
	// The two tokens keep other users from the booking and admin ports. Their cost was not measured. They are unset
	// so that a first try needs no set-up, and the ports then stay on loopback. Set both to serve the network, or on
	// a machine that others use. See journal/bugs/c3-a-port-taken-by-another-user.md and docs/operate/secure.md.
	EnvToken        = "MAYFLY_TOKEN"
	EnvAdminToken   = "MAYFLY_ADMIN_TOKEN"
	envStore        = "MAYFLY_STORE"
	envNATSToken    = "MAYFLY_NATS_TOKEN"
	envNATSUser     = "MAYFLY_NATS_USER"
	envNATSPassword = "MAYFLY_NATS_PASSWORD"
)

// A mailbox server has one core, and a storm adds the connections of a third of its
// workers to its usual work. With 500 workers each, elections waited for their mail.
// With shared workers, a full crew's busy day takes two thirds of that core, so no two share a server.
const (
	workersPerMailbox = 160
	mostMailboxes     = 16
)

// Most of a shard's cost is its ticks and its fsyncs, however few calls share them. So a machine
// should have no more than a route's nodes need, until one thread cannot serve its workers.
const (
	workersPerShard = 600
	fewestShards    = 5
	mostShards      = 8
)

// A gateway costs least while it fits on one core, which a burst on 333 routes nearly fills.
// Fewer routes may each be busier, so a second comes early.
const (
	routesPerGateway     = 333
	routesForTwoGateways = 100
	mostGateways         = 8
)

// Settings are the flags of `up`, which Bind describes.
type Settings struct {
	Data, Listen, Admin string
	ClusterID           string

	Routes, Replicas, NodesPerWorker int
	packingGiven                     bool // NodesPerWorker was, and is not a default or a memory
	inheritsStores                   bool // they are those of the machine that it has joined by
	MaxWorkers                       int
	estimated                        bool // MaxWorkers is, and was not given
	Worker                           string
	Demo                             bool
	Functions                        []string
	Stores                           []string
	Retention                        time.Duration
	TrustDisksAfter                  time.Duration
	IdleAfter                        time.Duration
	MoveAfter                        time.Duration
	LogLevel                         slog.Level

	Roles                     topology.Roles // of a machine with no cluster file
	File, Machine, SecretFile string
	BasePort                  int
	Join, JoinCA, Zone        string
	StandIn                   bool

	cached        membership.Cache        // from the data folder, or from the machine at Join
	joinPatience  time.Duration           // the least that any call of a join is given; only tests set it
	shared        map[string][]string     // for machines that join by this one
	started       map[string]members.Word // its own values of those that the cluster has once
	restoredHosts []string                // of the shards in the backup that is being restored
	restoredZones []string                // likewise

	TLS                     bool
	CertFile, KeyFile       string
	NATS                    []string
	NATSCredentials, NATSCA string

	Lifetime                   time.Duration
	ColdStart, StartDelay      time.Duration // what keepers allow for, and what launchers inject
	RandomKills, Duplicates    float64
	StoreLatency               delay.Latency
	StoreSpells                bool
	StoreTogether, StoreSerial bool
	Bandwidth                  float64
	MailFaults                 natsbox.Faults
}

// Bind defines the flags that set s.
func (s *Settings) Bind(f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringVar(&s.Data, "data", "data", "the `folder` for this machine's data")
	f.StringVar(&s.Listen, "listen", "127.0.0.1:8080", "`address` of the booking API")
	f.StringVar(&s.Admin, "admin", "127.0.0.1:8081", "`address` of the admin API")
	f.IntVar(&s.Routes, "routes", 20, "create route-1 to route-`N` if they are missing")
	f.IntVar(&s.Replicas, "replicas", 5, "nodes in a new route's group: 1, 3 or 5; the data folder remembers it")
	f.Var((*nodesPerWorker)(&s.NodesPerWorker), "nodes-per-worker", "the most nodes that a worker hosts, each of another route; auto suits the routes, launchers and cores; the cluster remembers it")
	f.IntVar(&s.MaxWorkers, "max-workers", 0, fmt.Sprintf("the most workers that this machine takes on (default: %d for each core, and one for every %d MB)", workersPerCore, bytesPerWorker>>20))
	f.StringVar(&s.Worker, "worker", "", "the worker `program` (default: mayfly-worker, beside this one)")
	// Functions spare you the launchers' machines. No gain was measured: they have run only against emulators. They
	// are off because they need an AWS account. Turn them on as docs/operate/aws.md says. See journal/decisions/dynamodb.md.
	f.StringSliceVar(&s.Functions, "lambda", nil, "AWS Lambda `functions` to run the workers on, in place of launchers")
	// An outside store lets a shard's machine keep no records. No gain in speed was measured. It is off because a
	// shard's own disk needs no other service. Turn it on where disks do not last. See journal/decisions/outside-stores.md.
	f.StringArrayVar(&s.Stores, "store", nil, "`URL` of the shards' store, also read from $"+envStore+"; repeat it to deal the shards over several (default: disk:, which is the data folder)")
	f.DurationVar(&s.Retention, "log-retention", 168*time.Hour, "how long entries stay readable through the log call")
	// With a wait, a machine that dies in a power cut keeps routes down for that long, and not until someone wakes up.
	// It is off because a saved write is then lost if two of its disks have also gone back unseen. Turn it on if disks
	// are never reverted, and honour their syncs. See journal/decisions/trust-disks.md.
	f.DurationVar(&s.TrustDisksAfter, "trust-disks-after", 0, "after a full stop, let a route go on without one shard that has been silent this `long`; see \"mayfly trust-disks\" for the risk (default: never)")
	// Sleep saves every idle route's workers. It is off because a sleeper's first call takes some tenths of a second, and no worker's
	// memory guards a sleeper against rollbacks. Turn it on when most routes are idle for most of the day. See journal/decisions/sleep.md.
	f.DurationVar(&s.IdleAfter, "idle-after", 0, "let a route that has had no call for this long sleep, with no worker until its next call; with 0, none does")
	f.DurationVar(&s.MoveAfter, "move-after", 10*time.Minute, "rebuild on others the records of a shard that has been silent this long; with 0, only a drain moves records")
	f.TextVar(&s.LogLevel, "log-level", slog.LevelWarn, "the least `level` logged: debug, info, warn or error")

	f.IntVar(&s.Roles.Shards, "shards", 0, fmt.Sprintf("store shards, which can be added, and drained but not removed; the data folder remembers it (default: one for every %d workers, and from %d to %d)", workersPerShard, fewestShards, mostShards))
	f.IntVar(&s.Roles.Mailboxes, "mailboxes", 0, fmt.Sprintf("mailbox servers (default: one for every %d workers or %d routes, and from 2 to %d)", workersPerMailbox, routesPerCrew, mostMailboxes))
	f.IntVar(&s.Roles.Launchers, "launchers", 1, "launchers")
	f.IntVar(&s.Roles.Keepers, "keepers", 0, fmt.Sprintf("keepers (default: one for every %d routes)", routesPerKeeper))
	f.IntVar(&s.Roles.Gateways, "gateways", 0, fmt.Sprintf("gateways, which share --listen; /v1/processes lists an address for each (default: one, or from %d routes one for every %d, and from 2 to %d)", routesForTwoGateways, routesPerGateway, mostGateways))

	f.StringVar(&s.File, "cluster", "", "run this machine's part of the cluster in a TOML `file`")
	f.StringVar(&s.Join, "join", "", "join the running cluster with this admin `address`, and take its settings; a new machine runs one shard and one launcher, and with --listen a gateway, unless flags say otherwise")
	f.StringVar(&s.JoinCA, "ca", "", "with --join, the `file` of the authority that vouches for the cluster's --tls-cert")
	f.StringVar(&s.Zone, "zone", "", "with --join, this machine's `zone`, if the cluster has zones")
	f.StringVar(&s.Machine, "machine", "", "the `host` by which the other machines reach this one (default: found in the cluster file by its name or address; with --join, its host name if that leads the others here, or else its address)")
	// With it, the cluster outlives the machines that were given its keepers, launchers and mailbox servers. It is off
	// with --lambda, where a keeper needs permission to invoke the functions. Turn it on there if every machine with a
	// shard has that. See journal/decisions/machines-in-the-catalog.md.
	f.BoolVar(&s.StandIn, "stand-in", true, "as a seed, run a keeper, and a mailbox server or launcher in place of one that is dead or drained; off unless given, with --lambda")
	f.StringVar(&s.SecretFile, "secret-file", "", "the `file` that all credentials derive from (default: one is made in the data folder)")
	// With an ID, a missing data folder is never taken for the first day. That is safety, with no figure to measure.
	// It is off because the first start makes the ID, and because it allows a takeover of that cluster's stores.
	// Give it to a lone machine from its second start on. See journal/bugs/n2-folder-is-missing.md and journal/decisions/slips.md.
	f.StringVar(&s.ClusterID, "cluster-id", "", "take over the stores of the cluster with this `ID`, whose data folder is lost or older than they are")
	f.IntVar(&s.BasePort, "base-port", 12000, fmt.Sprintf("on several machines, the first of the %d ports that a machine may use", topology.PortSpan))

	// TLS keeps tokens and bookings from whoever watches the network or takes a port. Its cost was not measured. It
	// is off because the default is one machine on loopback, and every client must be given the authority. Turn it
	// on for several machines, or for one that others use. See journal/bugs/c3-a-port-taken-by-another-user.md.
	f.BoolVar(&s.TLS, "tls", false, "use TLS on every link; clients trust ca.pem in the data folder")
	f.StringVar(&s.CertFile, "tls-cert", "", "with --tls, your own certificate `file` for the booking and admin APIs")
	f.StringVar(&s.KeyFile, "tls-key", "", "the key `file` of --tls-cert")
	// Outside servers spare you running mailboxes. No gain was measured. They are off because Mayfly's own need no
	// set-up. Turn them on if you already run NATS. See journal/decisions/mailboxes.md.
	f.StringSliceVar(&s.NATS, "nats", nil, "`URLs` of NATS servers to use as the mailboxes; $"+envNATSToken+", or $"+envNATSUser+" and $"+envNATSPassword+", log in")
	f.StringVar(&s.NATSCredentials, "nats-credentials", "", "a NATS credentials `file` to log in with")
	f.StringVar(&s.NATSCA, "nats-ca", "", "the `file` of the authority that vouches for those servers")

	const unlessReal = "; off unless given, with --cluster or an outside store"
	s.StoreLatency = delay.Latency{P50: 10 * time.Millisecond, P99: 80 * time.Millisecond}
	f.DurationVar(&s.Lifetime, "lifetime", 10*time.Minute, "a worker is killed at this age, whatever it is doing")
	f.DurationVar(&s.ColdStart, "cold-start", 200*time.Millisecond, "median wait before a requested worker starts, which keepers allow for and launchers inject; not injected unless given, with --cluster or an outside store")
	f.Float64Var(&s.RandomKills, "random-kills", 0.1, "`share` of workers killed without warning at a random age"+unlessReal)
	// Duplicates test the fence, as a platform that retries a launch would. Their effect on speed was not measured.
	// They are off because they are a fault. Turn them on to test a change to claims or to the keeper. See
	// journal/bugs/l4-twins.md.
	f.Float64Var(&s.Duplicates, "duplicate-launches", 0, "`share` of requested workers that are started twice")
	f.Var(&s.StoreLatency, "store-latency", "lognormal delay of every store call; 0,0 turns it off"+unlessReal)
	// The next three gain no speed: they show how far the short tail rests on store calls that overlap and are slow
	// independently. They are off because the main job's store is like that. Turn one on in a benchmark, to imitate
	// a store that is not. With spells, write p99 was 42 to 51 ms for 42 to 77, which is within the noise
	// (journal/decisions/write-path.md).
	f.BoolVar(&s.StoreSpells, "store-spells", false, "make a node's store calls within 100 ms slow together")
	// Write p99 was 74 ms for 36 on a busy machine, and 84 for 95 on a busier one (journal/decisions/load-generator.md).
	f.BoolVar(&s.StoreTogether, "store-together", false, "make all store calls within 100 ms slow together, on every shard")
	// Write p99 was 78 ms for 36, and 113 for 95. This is the rule under which the peers were measured.
	f.BoolVar(&s.StoreSerial, "store-serial", false, "let a node have one store write under way at a time; those that wait share the next")
	f.Float64Var(&s.Bandwidth, "worker-bandwidth", 75, "`MB/s` that one worker can move to or from the store; 0 for no cap"+unlessReal)
	// A delay shows what a cloud queue would cost: at 16 ms, write p99 was 225 ms. It is off because
	// the mailboxes are meant to be near. Turn it on before you choose ones that are not. No journal entry has that
	// figure; journal/decisions/mailboxes.md is on the mailboxes.
	f.Var(&s.MailFaults.Latency, "mailbox-latency", "lognormal delay of every message")
	// Faults test that no answer rests on a letter's arriving once and in order. Their effect on speed was not
	// measured. They are off because they do harm. Turn them on to test a change to the mail. They have no journal
	// entry of their own; journal/decisions/mailboxes.md is on the mailboxes.
	f.Func("mail-faults", "`shares` of letters that go wrong, as loss=0.01,duplication=0.01,hold-back=0.01", s.setMailFaults)
}

func (s *Settings) setMailFaults(text string) (err error) {
	f := &s.MailFaults
	shares := map[string]*float64{"loss": &f.Loss, "duplication": &f.Duplication, "hold-back": &f.HoldBack}
	for part := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(part, "=")
		share := shares[name]
		if share == nil {
			return fmt.Errorf("%q is not loss, duplication or hold-back", name)
		}
		if *share, err = strconv.ParseFloat(value, 64); err != nil || !isShare(*share) {
			return fmt.Errorf("%s is not between 0 and 1", name)
		}
	}
	return nil
}

func isShare(f float64) bool { return 0 <= f && f <= 1 }

// Complete fills in, after f has been parsed, the settings that the command line
// left to the cluster file, and checks them all.
func (s *Settings) Complete(f *pflag.FlagSet) error {
	s.warnOfPasswords()
	typed := map[string]bool{}
	f.Visit(func(flag *pflag.Flag) { typed[flag.Name] = true })
	if err := s.findCluster(f); err != nil {
		return err
	}
	s.noteCommon(typed)
	s.inheritsStores = s.File == "" && !typed["store"] && s.cached.Settings["store"] != nil
	for _, list := range [][]string{s.Stores, s.NATS, s.Functions} {
		for i := range list {
			list[i] = text.Trim(list[i]) // as in "n1:4222, n2:4222"
		}
	}
	if err := s.checkLogins(); err != nil {
		return err
	}
	if err := s.recallShape(f); err != nil {
		return err
	}
	s.dropImitation(f)
	s.shared = s.sharedSettings(f)
	s.packingGiven = f.Changed("nodes-per-worker")
	workers := s.workers()
	if s.IsLone() && !f.Changed("shards") && s.Roles.Shards == 0 {
		s.Roles.Shards = max(min(workers/workersPerShard, mostShards), fewestShards, len(s.Stores))
	}
	if len(s.NATS) == 0 && !f.Changed("mailboxes") {
		s.Roles.Mailboxes = min(max(workers/workersPerMailbox, (s.awakeRoutes()+routesPerCrew-1)/routesPerCrew, 2), mostMailboxes)
	}
	if s.IsLone() && !f.Changed("gateways") {
		s.Roles.Gateways = min(max(s.Routes/routesPerGateway, min(1+s.Routes/routesForTwoGateways, 2)), mostGateways)
	}
	if s.IsLone() && !f.Changed("keepers") {
		s.Roles.Keepers = min(max(s.awakeRoutes()-1, 0)/routesPerKeeper+1, topology.MaxPerKind)
	}
	if len(s.Functions) > 0 && !f.Changed("launchers") {
		s.Roles.Launchers = 0
	}
	if s.MaxWorkers == 0 {
		s.MaxWorkers, s.estimated = workersThatFit(), true
	}
	if err := s.check(); err != nil {
		return err
	}
	return s.checkWorkers()
}

// insecure ends the URL of an outside NATS server that is to do without TLS on purpose.
// That lets a cluster with --tls use a server that has none; no gain in speed was measured. It is off because
// the login and every booking can then be read on the wire. Use it only on a link that is protected otherwise.
// See journal/bugs/c8-outside-links-in-the-clear.md.
const insecure = "?insecure=true"

// checkOutsideLinks returns an error if --tls is on, and a link to an outside service could be
// overheard or led to an impostor, although its URL does not say that this is meant.
func (s *Settings) checkOutsideLinks() error {
	if !s.TLS {
		return nil
	}
	for i, url := range s.NATS {
		verified := s.NATSCA != "" || strings.HasPrefix(url, "tls://") || strings.HasPrefix(url, "wss://")
		if !verified && !strings.HasSuffix(url, insecure) {
			return fmt.Errorf("with --tls, server %d of --nats needs a tls:// URL or --nats-ca; to send its login and every booking without TLS, end its URL with %s", i+1, insecure)
		}
	}
	for n := range max(len(s.Stores), 1) {
		if url := s.storeURL(n); storeKind(url) == "postgres" {
			if err := postgres.CheckTLS(url); err != nil {
				return fmt.Errorf("--store, with --tls: %w", err)
			}
		}
	}
	return nil
}

// hasOutsideStore reports whether any shard keeps its records elsewhere than on its own disk.
func (s *Settings) hasOutsideStore() bool {
	isOutside := func(url string) bool { return storeKind(url) != "disk" }
	return isOutside(s.storeURL(0)) || slices.ContainsFunc(s.Stores, isOutside)
}

// dropImitation turns off what only imitates a cloud, unless it was asked for, in a
// cluster that has a real store or real machines.
// There they would only add to real delays and deaths. Ask for --store-latency, --worker-bandwidth,
// --random-kills or --cold-start in a benchmark that is to match the main job (journal/decisions/main-job.md). They gain no speed, and
// what turning them off gains was not measured by itself.
func (s *Settings) dropImitation(f *pflag.FlagSet) {
	s.StartDelay = s.ColdStart
	if s.IsLone() && !s.hasOutsideStore() {
		return
	}
	if !f.Changed("cold-start") {
		s.StartDelay = 0
	}
	if !f.Changed("store-latency") {
		s.StoreLatency = delay.Latency{}
	}
	if !f.Changed("worker-bandwidth") {
		s.Bandwidth = 0
	}
	if !f.Changed("random-kills") {
		s.RandomKills = 0
	}
}

// injected returns the flags by which the cluster is slowed or harmed on purpose.
func (s *Settings) injected() (flags []string) {
	add := func(on bool, format string, values ...any) {
		if on {
			flags = append(flags, fmt.Sprintf(format, values...))
		}
	}
	launches, mail := len(s.Functions) == 0, s.MailFaults
	add(s.StoreLatency != delay.Latency{}, "--store-latency %v", &s.StoreLatency)
	add(s.Bandwidth > 0, "--worker-bandwidth %v", s.Bandwidth)
	add(launches && s.RandomKills > 0, "--random-kills %v", s.RandomKills)
	add(launches && s.StartDelay > 0, "--cold-start %v", s.StartDelay)
	add(launches && s.Duplicates > 0, "--duplicate-launches %v", s.Duplicates)
	add(mail.Latency != delay.Latency{}, "--mailbox-latency %v", &mail.Latency)
	add(mail.Loss+mail.Duplication+mail.HoldBack > 0, "--mail-faults loss=%v,duplication=%v,hold-back=%v", mail.Loss, mail.Duplication, mail.HoldBack)
	return flags
}

// recallShape gives the flags that shape a cluster, where they are not set, the
// values that they last had in the data folder.
func (s *Settings) recallShape(f *pflag.FlagSet) error {
	card, err := datadir.ReadCard(s.Data)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrUnfinished) || err == nil && card.Replicas == 0 { // `init` gives it no shape
		return nil
	} else if err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	if !f.Changed("shards") && s.IsLone() {
		s.Roles.Shards = len(card.ShardHosts)
	}
	if !f.Changed("replicas") {
		s.Replicas = card.Replicas
	}
	if !f.Changed("nodes-per-worker") {
		s.NodesPerWorker = card.NodesPerWorker
	}
	if !f.Changed(members.LogRetention) && s.IsLone() { // several machines have it in their list
		s.Retention = max(s.Retention, card.OriginRetention)
	}
	return nil
}

// IsLone reports whether the machine is a cluster by itself, which no other can reach.
func (s *Settings) IsLone() bool { return s.File == "" && s.cached.Settings == nil }

// findCluster takes the settings of the cluster file, or of the cluster that the machine joins or has joined.
func (s *Settings) findCluster(f *pflag.FlagSet) (err error) {
	// recallShape reports a folder that cannot be read.
	if s.cached, err = membership.Read(s.Data); errors.Is(err, membership.ErrDamaged) {
		if card, _ := datadir.ReadCard(s.Data); s.File+s.Join == "" && !card.Alone {
			return fmt.Errorf("%w: start this machine with --join or --cluster", err)
		}
		slog.Warn("this machine must learn the list of machines again", "err", err)
	}
	joined := s.Join != "" || s.File == "" && s.cached.Settings != nil
	switch {
	case s.File != "" && joined:
		return errors.New("give either --cluster or --join")
	case joined:
		return s.completeJoined(f)
	case f.Changed("join"):
		return errors.New("--join must be the host:port of a machine's admin API")
	case f.Changed("zone") || f.Changed("ca"):
		return errors.New("--zone and --ca go with --join")
	case s.File != "":
		return s.readFile(f)
	case f.Changed("machine") || f.Changed("base-port"):
		return errors.New("--machine and --base-port go with --cluster or --join")
	}
	return nil
}

func (s *Settings) readFile(f *pflag.FlagSet) error {
	file, err := readFile(s.File)
	if err != nil {
		return err
	}
	if err := s.takeSettings(f, file.Settings); err != nil {
		return fmt.Errorf("%s: %w", s.File, err)
	}
	for _, name := range []string{"shards", "mailboxes", "launchers", "keepers", "gateways"} {
		if f.Changed(name) {
			return fmt.Errorf("with a cluster file, %s are counted in its [[machines]] tables", name)
		}
	}
	return nil
}

// takeSettings gives a cluster's settings to the flags that the command line has not set.
func (s *Settings) takeSettings(f *pflag.FlagSet, settings map[string][]string) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if name == "zone" {
			return errors.New(`"zone" belongs in a [[machines]] table, not in [settings]`)
		}
		if slices.Contains([]string{"cluster", "machine", "join", "ca"}, name) {
			return fmt.Errorf("[settings] is for every machine, and %q is for one: give --%[1]s on the command line", name)
		}
		if f.Lookup(name) == nil {
			return fmt.Errorf("unknown setting %q: [settings] takes the flags of `mayfly up`", name)
		}
		if f.Changed(name) {
			continue
		}
		for _, value := range settings[name] {
			if err := f.Set(name, text.Trim(value)); err != nil {
				return WithoutPassword(err)
			}
		}
	}
	// A keeper must be allowed to invoke the functions, and a seed's machine may not be.
	if len(s.Functions) > 0 && !f.Changed("stand-in") {
		s.StandIn = false
	}
	// What is public faces the network if it has a token, and otherwise cannot.
	if !f.Changed("listen") {
		s.Listen = ":8080"
	}
	if !f.Changed("admin") {
		s.Admin = ":8081"
	}
	return nil
}

func (s *Settings) check() error {
	var errs []error
	need := func(ok bool, problem string) {
		if !ok {
			errs = append(errs, errors.New(problem))
		}
	}
	need(s.Data != "", "--data must name a folder")
	need(isAddress(s.Listen), "--listen must be host:port")
	need(isAddress(s.Admin), "--admin must be host:port")
	need(s.Listen != s.Admin || strings.HasSuffix(s.Admin, ":0"), "--listen and --admin must differ")
	need(0 <= s.Routes && s.Routes <= catalog.MaxRoutes, fmt.Sprintf("--routes must be from 0 to %d", catalog.MaxRoutes))
	need(s.Replicas == 1 || s.Replicas == 3 || s.Replicas == 5, "--replicas must be 1, 3 or 5")
	need(s.NodesPerWorker <= group.MaxNodesPerWorker, fmt.Sprintf("--nodes-per-worker must be at most %d, or a worker's report would not fit in a letter", group.MaxNodesPerWorker))
	need(s.MaxWorkers > 0, "--max-workers must not be negative")
	need(!repeatsAStore(s.Stores), "--store names the same store twice")
	need(s.IdleAfter == 0 || s.IdleAfter >= time.Millisecond, "--idle-after must be 0, or a duration such as 5m")
	need(s.MoveAfter >= 0, "--move-after must not be negative")
	need(s.Retention > 0, "--log-retention must be above zero")
	need(1024 <= s.BasePort && s.BasePort <= 65536-topology.PortSpan, fmt.Sprintf("--base-port must be from 1024 to %d", 65536-topology.PortSpan))
	need((s.CertFile == "") == (s.KeyFile == "") && (s.CertFile == "" || s.TLS), "--tls-cert and --tls-key go together, and with --tls")
	need(len(s.NATS) > 0 || s.NATSCredentials+s.NATSCA == "", "--nats-credentials and --nats-ca go with --nats")
	need(s.Lifetime >= time.Second, "--lifetime must be at least 1s")
	need(s.TrustDisksAfter >= 0, "--trust-disks-after must not be negative")
	need(s.ColdStart >= 0, "--cold-start must not be negative")
	need(isShare(s.RandomKills), "--random-kills must be between 0 and 1")
	need(isShare(s.Duplicates), "--duplicate-launches must be between 0 and 1")
	need(0 <= s.Bandwidth && s.Bandwidth <= 1e9, "--worker-bandwidth must be a number of MB/s, or 0 for no cap")
	return errors.Join(append(errs, s.checkOutsideLinks())...)
}

// repeatsAStore reports whether an outside store is listed twice. Its stamp has
// room for one place in the list.
func repeatsAStore(urls []string) bool {
	outside := slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return storeKind(url) == "disk" })
	slices.Sort(outside)
	return len(slices.Compact(outside)) < len(outside)
}

func isAddress(addr string) bool {
	_, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	return err == nil
}

// routeNames returns the routes that --routes asks for.
func (s *Settings) routeNames() []string {
	names := make([]string, s.Routes)
	for i := range names {
		names[i] = "route-" + strconv.Itoa(i+1)
	}
	return names
}
