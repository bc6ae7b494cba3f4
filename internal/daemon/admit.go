package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file puts a new machine on the catalog's list, whether it has come by --join or by a cluster file.

const (
	welcomePath = "/v1/welcome"
	admitPath   = "/v1/admit"
	codeRefused = "not_admitted"
	codeDouble  = "double" // see isDouble
)

// A welcome is what a machine with no cluster file needs. Settings may hold passwords, so it takes the cluster's secret to ask.
type welcome struct {
	Settings map[string][]string `json:"settings"`
	List     members.List        `json:"list"`
	FromFile bool                `json:"from_file,omitempty"` // and not from a memory, which may be out of date
}

// doorForOthers returns where a machine that joins can ask for that, or "" if none can reach this one.
func (m *machine) doorForOthers() string {
	if m.IsLone() {
		return ""
	}
	return m.control()
}

// ownFlags are those that a machine does not pass on to one that joins.
var ownFlags = []string{
	"data", "listen", "admin", "cluster", "machine", "join", "ca", "zone", "secret-file", "cluster-id", "tls-cert", "tls-key",
	"shards", "mailboxes", "launchers", "keepers", "gateways", "max-workers", "routes", "nodes-per-worker", "log-level", "mail-faults", "demo",
}

// sharedSettings returns the flags that a machine passes on.
func (s *Settings) sharedSettings(f *pflag.FlagSet) map[string][]string {
	shared := map[string][]string{"base-port": {strconv.Itoa(s.BasePort)}}
	if url := os.Getenv(envStore); url != "" {
		shared["store"] = []string{url}
	}
	f.Visit(func(flag *pflag.Flag) {
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			shared[flag.Name] = list.GetSlice()
		} else if !slices.Contains(ownFlags, flag.Name) {
			shared[flag.Name] = []string{flag.Value.String()}
		}
	})
	// A copy would outlast the flag, and with it a risk that only this machine has accepted.
	if s.started[members.TrustDisksAfter].Source == members.FromFlag {
		delete(shared, members.TrustDisksAfter)
	}
	return shared
}

// isNew reports whether the machine may ask to be admitted. One that has run, or was restored, may be a copy of another cluster's.
func (m *machine) isNew() bool {
	card, _ := datadir.ReadCard(m.Data)
	//guard:copy-of-a-machine-is-not-admitted card.Format >= 0
	return card.LastInstance == "" && card.Origin.Cluster == "" && !m.hasDisks()
}

// An application is the body of a call of admitPath.
type application struct {
	members.Spec
	Nonce  string `json:"nonce"`
	Stores string `json:"stores"` // see storeKinds
	// Former is the name that a machine which has moved has had in Cluster.
	Former  string `json:"former,omitempty"`
	Cluster string `json:"cluster,omitempty"`
}

// storeKinds must be the same on all machines. Each takes its own stores for every shard's, in backups and in `safe-to`.
func (s *Settings) storeKinds() string {
	var kinds []string
	for _, url := range s.storeURLs() {
		kinds = append(kinds, storeKind(url))
	}
	return strings.Join(kinds, ", ")
}

// askAdmission is [instance.Config.Apply].
func askAdmission(ctx context.Context, control *httpjson.Client, seed topology.Machine, a application, folder *datadir.Folder) error {
	ctx, cancel := context.WithTimeout(ctx, 2*groupclient.Deadline)
	defer cancel()
	err := control.Do(ctx, http.MethodPost, seed.Control, admitPath, a, nil)
	problem, ok := errors.AsType[*httpjson.Problem](err)
	if !ok || problem.Code != codeRefused && problem.Code != codeDouble {
		return err
	}
	err = fmt.Errorf("%w: %s", instance.ErrRefused, problem.Detail)
	if problem.Code == codeDouble {
		err = errors.Join(err, folder.Write(datadir.DoubleFile, nil))
	}
	return err
}

// admissions returns the handler of admitPath.
func (r *running) admissions(m *machine) http.HandlerFunc {
	var turn sync.Mutex // rivals would only make each other start again
	return func(w http.ResponseWriter, req *http.Request) {
		var a application
		if !httpjson.Decode(w, req, &a) {
			return
		}
		if err := topology.CheckHost(a.Host); err != nil {
			httpjson.Refuse(w, http.StatusConflict, codeRefused, err.Error())
			return
		}
		if a.Roles.Shards > 0 && a.Stores != m.storeKinds() {
			httpjson.Refuse(w, http.StatusConflict, codeRefused, fmt.Sprintf("its --store is %.80s, and that of %s is %s: give it the same --store or $%s", a.Stores, m.self, m.storeKinds(), envStore))
			return
		}
		if reached, err := r.member.CallBack(req.Context(), a.Host, a.Nonce); err != nil || !reached {
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unreachable", fmt.Sprintf("%s does not reach this machine at %s: check --machine and the firewall", m.self, m.ports.of(a.Host, 0)))
			return
		}
		if other := r.member.OtherName(req.Context(), a.Host, a.Nonce); other != "" && other != a.Former {
			httpjson.Refuse(w, http.StatusConflict, codeRefused, fmt.Sprintf("its address is that of %s: to take that machine's place, give --machine %[1]s. Otherwise run `mayfly drain %[1]s` first", other))
			return
		}
		if a.Former != "" && !r.member.List().Has(a.Host) && !checkMoved(req.Context(), w, r.member, a) {
			return
		}
		turn.Lock()
		defer turn.Unlock()
		var refusal error
		list, err := r.api.Catalog().ChangeMembers(req.Context(), func(l *members.List) error {
			switch {
			case l.Has(a.Host):
				return nil
			case l.Revision == 0 || l.Alone:
				return errors.New("the catalog has no list of machines yet")
			case !r.hasReadFile(m) || r.member.List().Has(a.Host):
				return errors.New("the cluster file is being read") // and may put the newcomer in another's place
			case a.Former != "" && (a.Cluster != l.Cluster || !l.CanRename(a.Former, a.Host)):
				refusal = fmt.Errorf("its folder is that of %s, which this cluster does not have, or is draining", a.Former)
				return refusal
			case a.Former != "":
				l.Rename(a.Former, a.Host)
				return nil
			}
			if refusal = l.Admit(a.Spec); refusal == nil {
				refusal = m.checkNewcomer(*l, a.Spec)
			}
			return refusal
		})
		switch {
		case refusal != nil:
			httpjson.Refuse(w, http.StatusConflict, codeRefused, refusal.Error())
		case err != nil:
			httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", err.Error())
		default:
			r.member.Offer(list)
			w.WriteHeader(http.StatusNoContent)
		}
	}
}

// checkNewcomer returns an error if a machine that has been put on a list does not go with the settings.
func (m *machine) checkNewcomer(l members.List, s members.Spec) error {
	for k, setting := range m.outside() {
		if s.Roles.Count(k) > 0 {
			return fmt.Errorf("it would run a %s, and the setting %s replaces those", k, setting)
		}
	}
	return m.checkMinoritiesOf(l)
}
