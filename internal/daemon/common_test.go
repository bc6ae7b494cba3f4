package daemon

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A settler is one machine's folder, and its cluster's list.
type settler struct {
	*testing.T
	folder  *datadir.Folder
	file    string // empty if it has joined
	cluster *members.List
	roles   members.Roles
}

func newSettler(t *testing.T, cluster *members.List, file string) settler {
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
	m.noteCommon(typed)
	m.self = s.folder.Path()
	if !s.cluster.Has(m.self) {
		servers := map[members.Kind][]int{members.Keeper: make([]int, s.roles.Keepers)}
		s.cluster.Machines = append(s.cluster.Machines, members.Machine{Spec: members.Spec{Host: m.self}, Servers: servers})
	}
	m.takeCommon(*s.cluster)
	s.cluster.Hear(m.self, m.started)
	return m.Settings
}

// Bugs XC6 and MV17.
func TestAMachineThatIsOutOfDateTrimsNoLogAndTrustsNoDisk(t *testing.T) {
	var cluster members.List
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
	var cluster members.List
	seed, gateway := newSettler(t, &cluster, "file"), newSettler(t, &cluster, "file")
	gateway.roles = members.Roles{Gateways: 1}
	seed.run(table{})
	for range 2 {
		gateway.run(table{"log-retention": {"5s"}, "trust-disks-after": {"5s"}})
	}
	gateway.run(table{}, "--trust-disks-after=5s")
	if s := seed.run(table{}); s.Retention != 7*24*time.Hour || s.TrustDisksAfter != 0 {
		t.Errorf("the cluster trims after %v, and trusts after %v", s.Retention, s.TrustDisksAfter)
	}
}

func TestAChangeOnAnyOneMachineIsTheClusters(t *testing.T) {
	var cluster members.List
	a, b, joined := newSettler(t, &cluster, "file"), newSettler(t, &cluster, "file"), newSettler(t, &cluster, "")
	expect := func(step string, want time.Duration) {
		t.Helper()
		if got := b.run(table{}).IdleAfter; got != want {
			t.Errorf("after %s, another machine has %v", step, got)
		}
	}
	joined.run(table{"idle-after": {"1s"}})
	a.run(table{})
	expect("an upgrade that a joined machine has begun", 0)
	a.run(table{}, "--idle-after=2s")
	expect("a flag", 2*time.Second)
	a.run(table{}, "--idle-after=1s")
	expect("a change", time.Second)
	a.run(table{})
	expect("its removal", 0)
	joined.run(table{})
	joined.run(table{}, "--idle-after=3s")
	expect("a joined machine's flag", 3*time.Second)
	joined.run(table{})
	expect("the removal of that", 0)
	newSettler(t, &cluster, "file").run(table{}, "--idle-after=2s")
	expect("a first start with the flag", 2*time.Second)
	newSettler(t, &cluster, "file").run(table{})
	expect("a new seed without it", 2*time.Second) // bug MV15
}

// Bug TE1.
func TestARestartUndoesNoLaterChange(t *testing.T) {
	old, edited := table{"log-retention": {"5s"}}, table{"log-retention": {"6s"}}
	for name, story := range map[string]func(other, joined settler, raise func()){
		"an earlier edit": func(other, _ settler, raise func()) {
			other.run(old)
			raise()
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
		var cluster members.List
		seed := newSettler(t, &cluster, "file")
		seed.run(old)
		story(newSettler(t, &cluster, "file"), newSettler(t, &cluster, ""), func() { seed.run(old, "--log-retention=1h") })
		if got := cluster.Settings["log-retention"].Value; got != time.Hour {
			t.Errorf("after %s, the cluster trims after %v", name, got)
		}
	}
}

func TestTheRemovalOfALaterFlagUndoesNoEarlierChange(t *testing.T) {
	for name, want := range map[string]time.Duration{"move-after": time.Hour, "log-retention": 3 * time.Hour} {
		var cluster members.List
		file, seed, joined := table{name: {"5s"}}, newSettler(t, &cluster, "file"), newSettler(t, &cluster, "")
		seed.run(file)
		seed.run(file, "--"+name+"=1h")
		joined.run(file)
		joined.run(file, "--"+name+"=2h")
		joined.run(file, "--"+name+"=3h")
		joined.run(file)
		if got := cluster.Settings[name].Value; got != want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

// play has five machines start with the first value in their files, and then restarts some for each step, which is
// as in "ab:5s" for a file's value, or "ab:5s:1h" with a flag too. "ab:dead" and "ab:drained" take them away. It returns the cluster's value.
func play(t *testing.T, name, story string) time.Duration {
	var cluster members.List
	machines := map[rune]settler{}
	for step := range strings.FieldsSeq("abcde:" + story) {
		parts := strings.Split(step, ":")
		if len(parts) > 2 {
			parts[2] = "--" + name + "=" + parts[2]
		}
		for _, host := range parts[0] {
			if machines[host].T == nil {
				machines[host] = newSettler(t, &cluster, "file")
			}
			switch self := machines[host].folder.Path(); parts[1] {
			case "dead", "drained":
				m := &cluster.Machines[slices.IndexFunc(cluster.Machines, func(m members.Machine) bool { return m.Host == self })]
				m.Dead, m.Gone = parts[1] == "dead", parts[1] == "drained"
			default:
				machines[host].run(table{name: {parts[1]}}, parts[2:]...)
			}
			cluster.ForgetWords()
		}
	}
	return cluster.Settings[name].Value
}

func TestTheRetentionShortensOnlyWhenTheMachinesChangeToIt(t *testing.T) {
	for story, want := range map[string]time.Duration{
		"1h abcde:5s":                        5 * time.Second,
		"1h abcde:1h:5s":                     5 * time.Second,
		"5s abcde:5s:1h abcde:5s":            5 * time.Second,
		"5s a:5s:1h a:5s abc:5s:5s":          5 * time.Second,
		"1h abcde:5s f:1h f:5s":              5 * time.Second, // a new seed's old file is mended
		"1h abcd:5s abcd:1h e:5s":            time.Hour,       // an old edit comes late
		"5s a:5s:1h a:5s":                    time.Hour,       // a flag is taken away
		"5s a:5s:1h bcde:1h a:5s":            time.Hour,       // likewise, and uncovers an old file
		"5s a:6s:1h bcde:6s":                 time.Hour,       // an earlier edit has waited for a power cut
		"5s abcde:1h fghijk:5s fghijk:5s:5s": time.Hour,
	} {
		if got := play(t, members.LogRetention, story); got != want {
			t.Errorf("%s: the cluster trims after %v", story, got)
		}
	}
}

// Bugs TO2 and TO3.
func TestTheRetentionWhenAMachineIsLost(t *testing.T) {
	for story, want := range map[string]time.Duration{
		"2h abcde:5s f:1h f:lost g:5s":      time.Hour, // a new machine's file has raised it
		"2h abcde:5s f:1h f:lost g:1h g:5s": time.Hour,
		"2h abcde:5s f:9s g:1h f:lost g:5s": time.Hour,
		"5s a:5s:1h a:lost":                 time.Hour,
		"5s a:6s:1h bcde:6s a:lost f:6s":    time.Hour, // an earlier edit came late
		"5s a:1h bcde:6s a:lost":            time.Hour,
		"1h a:5s:1h bcde:5s a:lost":         time.Hour, // a flag has held the files back
		"1h abcd:5s a:1h ae:lost":           time.Hour, // the edit was being taken back
		"1h ab:5s cde:lost":                 time.Hour,
		"1h abcd:5s e:lost":                 5 * time.Second,
		"5s abcde:1h abcd:5s e:lost":        5 * time.Second,
		"1h:1h abcd:1h:5s e:lost":           5 * time.Second,
	} {
		for _, how := range []string{"dead", "drained"} {
			story := strings.ReplaceAll(story, "lost", how)
			if got := play(t, members.LogRetention, story); got != want {
				t.Errorf("%s: the cluster trims after %v", story, got)
			}
		}
	}
}

func TestFlagsOverruleFilesForAsLongAsTheyStand(t *testing.T) {
	for story, want := range map[string]time.Duration{
		"10m a:0s:3s bcde:0s":        3 * time.Second, // bug TI4
		"10m a:0s:3s bcde:0s a:0s":   0,
		"10m a:10m:3s bcde:4s a:10m": 4 * time.Second,
		"10m a:3s bcd:4s":            4 * time.Second,
	} {
		if got := play(t, members.MoveAfter, story); got != want {
			t.Errorf("%s: the cluster heals after %v", story, got)
		}
	}
}

// Bug TE2.
func TestTheFlagOfJoinedMachinesCanBeTakenBack(t *testing.T) {
	var cluster members.List
	file, joined := table{"move-after": {"3s"}}, []settler{newSettler(t, &cluster, ""), newSettler(t, &cluster, "")}
	newSettler(t, &cluster, "file").run(file)
	for _, flags := range [][]string{nil, {"--move-after=0"}, nil, nil} {
		for _, m := range joined {
			m.run(file, flags...)
		}
		if got := cluster.Settings["move-after"].Value; (got == 3*time.Second) != (flags == nil) {
			t.Errorf("with the flags %v, the cluster heals after %v", flags, got)
		}
	}
}

func TestNoFlagThatIsTakenAwayShortensTheRetention(t *testing.T) {
	var cluster members.List
	file, seed, joined := table{"log-retention": {"5s"}}, newSettler(t, &cluster, "file"), newSettler(t, &cluster, "")
	seed.run(file)
	joined.run(file)
	seed.run(file, "--log-retention=1h")
	joined.run(file, "--log-retention=1h")
	joined.run(file)
	if got := cluster.Settings["log-retention"].Value; got != time.Hour {
		t.Errorf("logs are trimmed after %v, though a seed's flag says an hour", got)
	}
}
