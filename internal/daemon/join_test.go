package daemon

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// A joiner is a data folder, and a stand-in for the machine at --join.
type joiner struct {
	t               *testing.T
	folder          *datadir.Folder
	contact, secret string
	replaced        atomic.Bool  // another service has the contact's address
	unlisted        atomic.Int32 // so many more welcomes come before the catalog has listed the machines
}

func newJoiner(t *testing.T) *joiner {
	reserved, control := golden.Must(port.Own("127.0.0.1:0")), golden.Must(port.Own("127.0.0.1:0"))
	t.Cleanup(func() { reserved.Release(); control.Release() })
	j := &joiner{t: t, folder: golden.Must(datadir.Lock(t.TempDir())), contact: reserved.Address, secret: filepath.Join(t.TempDir(), "secret")}
	t.Cleanup(j.folder.Unlock)
	os.WriteFile(j.secret, keyring.NewSecret(), 0o600)
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case j.replaced.Load():
			http.NotFound(w, r)
		case r.URL.Path == admin.JoinPath:
			httpjson.Answer(w, admin.Door{Cluster: "ours", Control: control.Address})
		case j.unlisted.Add(-1) >= 0:
			httpjson.Answer(w, welcome{Settings: map[string][]string{}})
		default:
			httpjson.Answer(w, welcome{map[string][]string{"lifetime": {"1m"}}, members.List{Cluster: "ours", Revision: 1}, true})
		}
	})
	for address, link := range map[string]auth.Security{j.contact: {}, control.Address: golden.Must(keyring.Read(j.secret, false)).Link("control")} {
		go httpjson.ServeFleet(t.Context(), address, link, answer)
		for limit := time.Now().Add(time.Minute); get(time.Minute, link.Client(), address, welcomePath, new(welcome)) != nil; time.Sleep(time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal("the contact does not answer")
			}
		}
	}
	return j
}

func (j *joiner) complete(args ...string) (s Settings, _ error) {
	flags := pflag.NewFlagSet("up", pflag.PanicOnError)
	s.Bind(flags)
	flags.Parse(slices.Concat([]string{"--data", j.folder.Path(), "--join", j.contact, "--machine", "127.0.0.2"}, args))
	s.joinPatience = time.Minute
	err := s.Complete(flags)
	return s, err
}

func TestAJoinThatCouldNeverEndIsRefused(t *testing.T) {
	j := newJoiner(t)
	for flag, want := range map[string]string{
		"--machine=127.0.0.1": "a machine of that name is running",
		"--machine=db..6":     "no such host",
		"--ca=" + j.secret:    "holds no certificate",
		"--base-port=1024":    "the same --base-port",
	} {
		if _, err := j.complete("--secret-file", j.secret, flag); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", flag, err)
		}
	}
}

func TestAJoinWaitsForANewClustersList(t *testing.T) {
	j := newJoiner(t)
	j.unlisted.Store(2)
	if s, err := j.complete("--secret-file", j.secret); err != nil || s.cached.List.Cluster != "ours" {
		t.Errorf("it would start with the list %+v: %v", s.cached.List, err)
	}
}

func TestAMachineThatHasJoinedRestartsByWhatItRemembers(t *testing.T) {
	j := newJoiner(t)
	membership.NewStore(j.folder, golden.Must(j.complete("--secret-file", j.secret)).cached)
	if s, err := j.complete(); err != nil || s.SecretFile != j.secret {
		t.Errorf("its secret is in %q: %v", s.SecretFile, err)
	}
	j.replaced.Store(true)
	if _, err := j.complete(); err != nil {
		t.Errorf("a stranger at the contact's address keeps it down: %v", err)
	}
}

// Bug K222. An earlier release has passed the value on, and the contact does not answer.
func TestAMachineThatHasJoinedForgetsACopiedFlagThatTrustsDisks(t *testing.T) {
	j := newJoiner(t)
	c := golden.Must(j.complete("--secret-file", j.secret)).cached
	j.replaced.Store(true)
	from := func(source members.Source) map[string]members.Word {
		return map[string]members.Word{"db1": {Value: time.Hour, Source: source}}
	}
	for story, tc := range map[string]struct {
		listed members.Setting
		want   time.Duration
	}{
		"the flag has gone":               {members.Setting{}, 0},
		"the flag is still there":         {members.Setting{Value: time.Hour, Words: from(members.FromFlag)}, 0},
		"a file gives it":                 {members.Setting{Value: time.Hour, Words: from(members.FromFile)}, time.Hour},
		"the machines of a file are gone": {members.Setting{Value: time.Hour}, time.Hour},
	} {
		c.Settings[members.TrustDisksAfter], c.List.Settings = []string{"1h0m0s"}, members.Settings{members.TrustDisksAfter: tc.listed}
		membership.NewStore(j.folder, c)
		if s, err := j.complete(); err != nil || s.started[members.TrustDisksAfter].Value != tc.want {
			t.Errorf("%s, and it asks for trust after %v (%v)", story, s.started[members.TrustDisksAfter].Value, err)
		}
	}
}

func TestOneOfSeveralMachinesDoesNotRunAloneWhenItsFileIsLeftOut(t *testing.T) {
	specs := []members.Spec{{Host: "db1", Roles: members.Roles{Shards: 1}}, {Host: "db2", Roles: members.Roles{Shards: 4}}}
	m := machine{Settings: Settings{
		Data: t.TempDir(), Roles: members.Roles{Shards: 5, Mailboxes: 1, Launchers: 1, Keepers: 1},
		cached: membership.Cache{Self: specs[0], File: specs, List: members.First(specs, nil)},
	}}
	if _, err := m.survey(); err == nil || !strings.Contains(err.Error(), "give --cluster") {
		t.Errorf("it would run alone: %v", err)
	}
}
