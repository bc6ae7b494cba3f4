package cluster

import (
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A settler is one machine's folder, and its cluster's settings.
type settler struct {
	*testing.T
	folder  *datadir.Folder
	file    string // empty if it has joined
	cluster *members.Settings
	roles   members.Roles
}

func newSettler(t *testing.T, cluster *members.Settings, file string) settler {
	s := settler{t, golden.Must(datadir.Lock(t.TempDir())), file, cluster, members.Roles{Keepers: 1}}
	t.Cleanup(s.folder.Unlock)
	return s
}

type table = map[string][]string

// run starts the machine with the settings of its file or its contact, and some flags. It returns those that it comes to go by.
func (s settler) run(settings table, args ...string) Settings {
	var m machine
	flags, typed := pflag.NewFlagSet("up", pflag.PanicOnError), map[string]bool{}
	m.Bind(flags)
	flags.Parse(append(args, "--data", s.folder.Path(), "--cluster", s.file))
	flags.Visit(func(f *pflag.Flag) { typed[f.Name] = true })
	if err := m.takeSettings(flags, settings); err != nil {
		s.Fatal(err)
	}
	m.cached.Settings = settings
	m.rankCommon(flags, typed)
	c := membership.Cache{Self: members.Spec{Host: s.folder.Path(), Roles: s.roles}}
	m.noteCommon(&c)
	m.takeCommon(members.List{Settings: *s.cluster})
	*s.cluster = s.cluster.With(c.Own)
	c.List = members.List{Revision: 1, Settings: *s.cluster}
	membership.NewStore(s.folder, c)
	return m.Settings
}

// Bugs XC6 and MV17.
func TestAMachineThatIsOutOfDateTrimsNoLogAndTrustsNoDisk(t *testing.T) {
	var cluster members.Settings
	old, between, now := table{"log-retention": {"5s"}, "trust-disks-after": {"5s"}}, table{"log-retention": {"9s"}, "trust-disks-after": {"9s"}}, table{"log-retention": {"1h"}}
	seed, joined, lagging, away := newSettler(t, &cluster, "file"), newSettler(t, &cluster, ""), newSettler(t, &cluster, "file"), newSettler(t, &cluster, "file")
	for _, m := range []settler{joined, seed, lagging, away} {
		m.run(old)
	}
	seed.run(now)
	for name, s := range map[string]Settings{
		"one that has joined":            joined.run(old),
		"one with the old file":          lagging.run(old),
		"a new one with the old file":    newSettler(t, &cluster, "file").run(old),
		"one with an edit that was late": away.run(between),
		"the seed, after all those":      seed.run(now),
	} {
		if s.Retention != time.Hour || s.TrustDisksAfter != 0 {
			t.Errorf("%s trims after %v, and trusts after %v", name, s.Retention, s.TrustDisksAfter)
		}
	}
}

func TestAnUpgradeGivesNoForceToAGatewaysOldFile(t *testing.T) {
	var cluster members.Settings
	seed, gateway := newSettler(t, &cluster, "file"), newSettler(t, &cluster, "file")
	gateway.roles = members.Roles{Gateways: 1}
	seed.run(table{})
	for range 2 {
		gateway.run(table{"log-retention": {"5s"}, "trust-disks-after": {"5s"}})
	}
	if s := seed.run(table{}); s.Retention != 7*24*time.Hour || s.TrustDisksAfter != 0 {
		t.Errorf("the cluster trims after %v, and trusts after %v", s.Retention, s.TrustDisksAfter)
	}
}

func TestAChangeOnAnyOneMachineIsTheClusters(t *testing.T) {
	var cluster members.Settings
	a, b, joined := newSettler(t, &cluster, "file"), newSettler(t, &cluster, "file"), newSettler(t, &cluster, "")
	expect := func(step string, want time.Duration) {
		t.Helper()
		if got := b.run(table{}).IdleAfter; got != want {
			t.Errorf("after %s, another machine has %v", step, got)
		}
	}
	joined.run(table{"idle-after": {"1s"}})
	expect("an upgrade that a joined machine has begun", 0)
	a.run(table{}, "--idle-after=2s")
	expect("a first start with the flag", 2*time.Second) // bug MV15
	a.run(table{}, "--idle-after=1s")
	expect("a change", time.Second)
	a.run(table{})
	expect("its removal", 0)
	joined.run(table{})
	joined.run(table{}, "--idle-after=3s")
	expect("a joined machine's flag", 3*time.Second)
	joined.run(table{})
	expect("the removal of that", 0)
}

// see has the running machine hear the cluster's settings, and then read its file.
func (s settler) see(file table) {
	c := golden.Must(membership.Read(s.folder.Path()))
	c.List.Settings = *s.cluster
	if err := new(Settings).noteEdits(membership.NewStore(s.folder, c), file); err != nil {
		s.Fatal(err)
	}
}

// Bug TE1.
func TestARestartUndoesNoLaterChange(t *testing.T) {
	old, edited := table{"log-retention": {"5s"}}, table{"log-retention": {"6s"}}
	for name, story := range map[string]func(other, joined settler, raise func()){
		"an earlier edit": func(other, _ settler, raise func()) {
			other.run(old)
			other.see(edited)
			raise()
			other.see(edited)
			other.run(edited)
		},
		"a joined machine's first file": func(_, joined settler, raise func()) {
			raise()
			joined.run(old)
			joined.file = "file"
			joined.run(old)
			joined.run(old)
		},
		"the removal of a flag that was overruled": func(_, joined settler, raise func()) {
			joined.run(old, "--log-retention=4s")
			raise()
			joined.run(old, "--log-retention=4s")
			joined.run(old)
		},
	} {
		var cluster members.Settings
		seed := newSettler(t, &cluster, "file")
		seed.run(old)
		story(newSettler(t, &cluster, "file"), newSettler(t, &cluster, ""), func() { seed.run(old, "--log-retention=1h") })
		if got := cluster["log-retention"].Value; got != time.Hour {
			t.Errorf("after %s, the cluster trims after %v", name, got)
		}
	}
}

func TestTheRemovalOfALaterFlagUndoesNoEarlierChange(t *testing.T) {
	for name, want := range map[string]time.Duration{"move-after": time.Hour, "log-retention": 3 * time.Hour} {
		var cluster members.Settings
		file, seed, joined := table{name: {"5s"}}, newSettler(t, &cluster, "file"), newSettler(t, &cluster, "")
		seed.run(file)
		seed.run(file, "--"+name+"=1h")
		joined.run(file)
		joined.run(file, "--"+name+"=2h")
		joined.run(file, "--"+name+"=3h")
		joined.run(file)
		if got := cluster[name].Value; got != want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

func TestAnEditThatARunningMachineHasSeenCountsAtItsNextStart(t *testing.T) {
	var cluster members.Settings
	a, b, edited := newSettler(t, &cluster, "file"), newSettler(t, &cluster, "file"), table{"log-retention": {"5s"}}
	a.run(table{})
	b.run(table{})
	a.run(edited)
	a.run(edited, "--log-retention=1h")
	b.see(edited)
	if got := b.run(edited).Retention; got != 5*time.Second {
		t.Errorf("the cluster trims after %v", got)
	}
}

// Bug TE2.
func TestTheFlagOfJoinedMachinesCanBeTakenBack(t *testing.T) {
	var cluster members.Settings
	file, joined := table{"move-after": {"3s"}}, []settler{newSettler(t, &cluster, ""), newSettler(t, &cluster, "")}
	newSettler(t, &cluster, "file").run(file)
	for _, flags := range [][]string{nil, {"--move-after=0"}, nil, nil} {
		for _, m := range joined {
			m.run(file, flags...)
		}
		if got := cluster["move-after"].Value; (got == 3*time.Second) != (flags == nil) {
			t.Errorf("with the flags %v, the cluster heals after %v", flags, got)
		}
	}
}

func TestNoFlagThatIsTakenAwayShortensTheRetention(t *testing.T) {
	var cluster members.Settings
	file, seed, joined := table{"log-retention": {"5s"}}, newSettler(t, &cluster, "file"), newSettler(t, &cluster, "")
	seed.run(file)
	joined.run(file)
	seed.run(file, "--log-retention=1h")
	joined.run(file, "--log-retention=1h")
	joined.run(file)
	if got := cluster["log-retention"].Value; got != time.Hour {
		t.Errorf("logs are trimmed after %v, though a seed's flag says an hour", got)
	}
}
