package instance

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// This file answers other machines.

const (
	statePath   = "/v1/instance"
	noncePath   = "/v1/instance/nonce"
	foundPath   = "/v1/instance/found"
	servicePath = "/v1/instance/service"
	listPath    = "/v1/instance/machines"
	unheardPath = "/v1/instance/unheard"

	codeStranger   = "stranger"
	codeUnlisted   = "unlisted"   // a stranger that may ask to be admitted
	codeSupplanted = "supplanted" // a stranger whose cluster has had this machine
)

// A question is what a machine sends to a seed.
type question struct {
	Host    string  `json:"host"`
	To      string  `json:"to,omitempty"` // the host that it is meant for
	Nonce   string  `json:"nonce"`
	Shards  []int   `json:"shards"`
	List    edition `json:"list,omitzero"`
	New     bool    `json:"new,omitempty"` // it has never run under this name
	Cluster string  `json:"cluster,omitempty"`
	Joined  bool    `json:"joined,omitempty"` // it is in an instance
}

// An answer has no instance if it disputes the asker's shards.
type answer struct {
	State
	List    edition `json:"list"`
	Dispute string  `json:"dispute,omitempty"`
}

func (m *Member) question(to string, v view) question {
	return question{Host: m.cfg.Self, To: to, Nonce: m.nonce, Shards: v.ShardsOn(m.cfg.Self), List: v.edition, New: m.isNew.Load()}
}

// Handle adds the calls that members make of each other to mux. The caller guards them.
func (m *Member) Handle(mux *http.ServeMux) {
	mux.HandleFunc("GET "+noncePath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, m.nonce) })
	mux.HandleFunc("GET "+servicePath, m.serveService)
	mux.HandleFunc("POST "+statePath, m.serveState)
	mux.HandleFunc("POST "+foundPath, m.ServeFound)
	mux.HandleFunc("POST "+listPath, m.serveList)
	mux.HandleFunc("POST "+unheardPath, m.serveUnheard)
	mux.HandleFunc("POST "+noticePath, m.serveNotice)
}

func (m *Member) serveState(w http.ResponseWriter, r *http.Request) {
	q, ok := m.screen(w, r)
	if !ok {
		return
	}
	own, v := m.snapshot()
	if q.Joined && own.Instance == "" {
		m.hearOfStart()
	}
	own.Restoring = m.cfg.Restoring != nil && m.cfg.Restoring()
	a := answer{own, v.edition, m.dispute(v, q)}
	if a.Dispute != "" {
		a.State = State{Cluster: own.Cluster}
	}
	if a.Dispute != "" && v.edition.Version == q.List.Version {
		m.logDispute(q.Host, a.Dispute)
	}
	httpjson.Answer(w, a)
}

// screen reads a question, and refuses it unless this machine's list leads to the process that asks.
func (m *Member) screen(w http.ResponseWriter, r *http.Request) (q question, ok bool) {
	if !httpjson.Decode(w, r, &q) {
		return q, false
	}
	//guard:machine-answers-under-one-name false
	if q.To != m.cfg.Self {
		httpjson.Refuse(w, http.StatusServiceUnavailable, "another_machine", "this is "+m.cfg.Self)
		return q, false
	}
	//guard:outsider-that-calls-is-asked skip
	m.noteCaller(q)
	own, v := m.snapshot()
	var err error
	if _, listed := v.List.Machine(q.Host); listed && (!q.New || v.List.Has(q.Host)) {
		ok, err = m.CallBack(r.Context(), q.Host, q.Nonce)
	}
	switch {
	case own.supplants(q.Cluster) && (!ok || m.dispute(v, q) != ""): // it would get no State to see that by
		httpjson.Refuse(w, http.StatusForbidden, codeSupplanted, "this machine has been restored")
		return q, false
	case ok:
		m.hear(q.Host)
	case err != nil:
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unreachable", "cannot call you back: "+err.Error())
	case !v.List.Has(q.Host) && q.List.overrules(v.edition, own):
		httpjson.Refuse(w, http.StatusServiceUnavailable, "behind", "this machine's list is older than yours")
	case !v.List.Has(q.Host) && q.New && own.Instance != "":
		httpjson.Refuse(w, http.StatusForbidden, codeUnlisted, "the cluster does not list you")
	default:
		httpjson.Refuse(w, http.StatusForbidden, codeStranger, "this machine's list does not lead to you")
	}
	return q, ok
}

// dispute returns this machine's objection to the asker's shards, or "" if it has none.
func (m *Member) dispute(v view, q question) string {
	if q.List.Cluster == v.edition.Cluster && q.List.After(v.edition.Version) {
		return "" // the catalog has given them since
	}
	if !v.List.Has(q.Host) {
		return q.Host + " has left the cluster"
	}
	given := v.ShardsOn(q.Host)
	for _, n := range q.Shards {
		if !slices.Contains(given, n) {
			return fmt.Sprintf("the list of machines on %s does not give %s to %s", m.cfg.Self, topology.ID(topology.Store, n), q.Host)
		}
	}
	return ""
}

// logDispute logs each objection once. If this seed is outvoted, nobody else says it.
func (m *Member) logDispute(host, dispute string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disputed[host] != dispute {
		m.disputed[host] = dispute
		slog.Warn("another machine's cluster file differs from this one's", "cause", dispute)
	}
}

// Nonce returns what tells this process from any other that has the same name.
func (m *Member) Nonce() string { return m.nonce }

// IsReplaced reports whether another process than the one with a nonce was last found at a host's address.
// A majority of the seeds has called a machine back before it runs a shard, so they know.
func (m *Member) IsReplaced(host, nonce string) bool {
	address := m.cfg.Locate(host).Control
	m.mu.Lock()
	defer m.mu.Unlock()
	last, found := m.found[address]
	return found && last != nonce
}

// CallBack reports whether the process with a nonce is the one that this machine reaches under a host's name.
func (m *Member) CallBack(ctx context.Context, host, theirs string) (bool, error) {
	address := m.cfg.Locate(host).Control
	m.mu.Lock()
	nonce, found := m.found[address]
	m.mu.Unlock()
	if found && nonce == theirs {
		return true, nil
	}

	ctx, cancel := context.WithTimeout(ctx, m.patience)
	defer cancel()
	if err := m.cfg.Control.Whoever().Get(ctx, address, noncePath, &nonce); err != nil {
		return false, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.found[address] = nonce
	return nonce == theirs, nil
}
