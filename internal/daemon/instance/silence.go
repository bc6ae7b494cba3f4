package instance

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file finds the machines that are dead. Every machine asks the seeds in turn anyway, so it needs no heartbeat.

// expect starts the silence of each machine that is new on a list, or is no longer dead. The caller holds mu.
func (m *Member) expect(l members.List) {
	heard := map[string]time.Time{}
	for _, machine := range l.Machines {
		if machine.Dead || machine.Gone || machine.Host == m.cfg.Self {
			continue
		}
		if heard[machine.Host] = m.heard[machine.Host]; heard[machine.Host].IsZero() {
			heard[machine.Host] = time.Now()
		}
	}
	m.heard = heard
}

func (m *Member) hear(host string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, expected := m.heard[host]; expected {
		m.heard[host] = time.Now()
	}
}

// Answers reports whether a host is up, and in this machine's instance.
func (m *Member) Answers(ctx context.Context, host string) bool {
	own, v := m.snapshot()
	a, err := m.ask(ctx, m.cfg.Locate(host), v)
	return err == nil && a.Instance != "" && a.Instance == own.Instance
}

// Returned lists the machines that count as dead, and answer. The catalog may need their servers, in order to hear that they are back.
func (m *Member) Returned() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.returned
}

// watchTheDead has a seed, or a machine with a keeper, look for those until ctx is done.
func (m *Member) watchTheDead(ctx context.Context) {
	const atOnce = 16 // beside those that answered last time
	for clock.Sleep(ctx, m.watchPause()) {
		l, before := m.List(), m.Returned()
		if own, _ := l.Machine(m.cfg.Self); own.Runs().Keepers == 0 && !l.IsSeed(own) && before == nil {
			continue
		}
		var mu sync.Mutex
		var calls sync.WaitGroup
		var returned []string
		asked := 0
		for _, i := range rand.Perm(len(l.Machines)) {
			if host := l.Machines[i].Host; l.Machines[i].Dead && (asked < atOnce || slices.Contains(before, host)) {
				asked++
				calls.Go(func() {
					if m.Answers(ctx, host) {
						mu.Lock()
						defer mu.Unlock()
						returned = append(returned, host)
					}
				})
			}
		}
		calls.Wait()
		if slices.Sort(returned); !slices.Equal(returned, before) {
			m.mu.Lock()
			m.returned = returned
			m.mu.Unlock()
			m.noteChange()
		}
	}
}

// OtherName returns a listed host whose address leads to a process that is not listed yet, or "" if there is none.
// A large cluster tries only those that it has not heard lately.
func (m *Member) OtherName(ctx context.Context, host, nonce string) string {
	const lately = 6 * bystanderEvery // in which every machine has asked each seed
	_, v := m.snapshot()
	m.mu.Lock()
	heard := maps.Clone(m.heard)
	m.mu.Unlock()
	names := make([]string, len(v.List.Machines))
	var calls sync.WaitGroup
	for i, other := range v.List.Machines {
		if !other.Gone && other.Host != host && (circle.IsSmall(v.Topology) || time.Since(heard[other.Host]) > lately) {
			calls.Go(func() {
				if same, _ := m.CallBack(ctx, other.Host, nonce); same {
					names[i] = other.Host
				}
			})
		}
	}
	calls.Wait()
	return cmp.Or(names...)
}

// unheard returns the machines that have not asked this one anything for so long, and do not answer now.
func (m *Member) unheard(ctx context.Context, since time.Duration) []string {
	overdue := func() []string {
		m.mu.Lock()
		defer m.mu.Unlock()
		return slices.DeleteFunc(slices.Collect(maps.Keys(m.heard)), func(host string) bool { return time.Since(m.heard[host]) < since })
	}
	asked := overdue()
	var calls sync.WaitGroup
	for _, host := range asked {
		calls.Go(func() {
			if m.Answers(ctx, host) {
				m.hear(host)
			}
		})
	}
	calls.Wait()
	return inBoth(asked, overdue())
}

func inBoth(a, b []string) []string {
	return slices.DeleteFunc(a, func(host string) bool { return !slices.Contains(b, host) })
}

// Silent returns the machines that most of the seeds, and all that answer, have not heard for so long.
func (m *Member) Silent(ctx context.Context, since time.Duration) []string {
	silent := m.unheard(ctx, since)
	if len(silent) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*m.patience)
	defer cancel()
	_, v := m.snapshot()
	seeds, suspects := v.Seeds(), slices.Clone(silent)
	var mu sync.Mutex
	var calls sync.WaitGroup
	agreed := 0
	for _, seed := range seeds {
		calls.Go(func() {
			theirs := slices.Clone(suspects)
			if seed.Host != m.cfg.Self && (slices.Contains(suspects, seed.Host) || m.cfg.Control.Do(ctx, http.MethodPost, seed.Control, unheardPath, since, &theirs) != nil) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			silent, agreed = inBoth(silent, theirs), agreed+1
		})
	}
	calls.Wait()
	//guard:seed-that-is-cut-off-calls-nobody-dead false
	if 2*agreed <= len(seeds) {
		return nil
	}
	return silent
}

func (m *Member) serveUnheard(w http.ResponseWriter, r *http.Request) {
	var since time.Duration
	if httpjson.Decode(w, r, &since) {
		httpjson.Answer(w, m.unheard(r.Context(), since))
	}
}
