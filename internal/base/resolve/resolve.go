// Package resolve finds hosts by name while some name servers are silent or slow, and asks them little.
//
// The system's resolver gives each server five seconds, in turn and for every lookup.
// No connection of ours waits that long, so the second server would never be asked.
package resolve

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/hedge"
)

const (
	// nameServers is the most that resolv.conf can list.
	nameServers = 3
	// nextAfter is how long a name server, or one of a host's addresses, has to itself.
	nextAfter = 50 * time.Millisecond
	// staleAfter is how long a lookup is waited for if the host's last addresses are known.
	staleAfter  = nameServers * nextAfter
	giveUpAfter = 10 * time.Second
	// These bound the time for which one lookup serves: see share.
	shortestUse = 100 * time.Millisecond
	longestUse  = 2 * time.Second
)

// A resolver remembers the addresses that it has found.
type resolver struct {
	// ask looks a host up, without the first so many name servers.
	ask        func(ctx context.Context, host string, skip int) ([]string, error)
	complaints rate.Sometimes

	mu    sync.Mutex
	names map[string]*name
}

// A name is what is known of one host.
type name struct {
	latest *lookup
	last   []string  // the addresses that were last found
	absent bool      // the last lookup to end has found none
	since  time.Time // when those two last changed
}

// A lookup serves all who ask for its name for a time. Every link to a dead machine is dialled again several times
// a second, and under a search list each lookup is eight questions to a server that other programs need too.
type lookup struct {
	began time.Time
	done  chan struct{}
	found []string
	err   error
}

var system = resolver{ask: ask, complaints: rate.Sometimes{Interval: time.Minute}}

// Host returns a host's addresses, as they were at most two seconds ago. If no name server answers soon, they are
// the last that the process has found. Every link checks whom it has reached, so a stale one only costs time.
func Host(ctx context.Context, host string) ([]string, error) { return system.host(ctx, host) }

func (r *resolver) host(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	l, last := r.share(host)
	var stale <-chan time.Time
	if last != nil {
		stale = time.After(staleAfter)
	}
	select {
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered", Name: host, IsTimeout: true}
	case <-l.done:
		if dns, _ := errors.AsType[*net.DNSError](l.err); last == nil || dns == nil || dns.IsNotFound {
			return slices.Clone(l.found), l.err
		}
	case <-stale:
	}
	return slices.Clone(last), nil
}

// share returns a recent lookup of a host, or else a new one, and the addresses that were last found.
// The longer the answer has been the same, the older a lookup may be. So a machine that restarts is soon found.
func (r *resolver) share(host string) (_ *lookup, last []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, n := time.Now(), r.names[host]
	if n == nil {
		if n = (&name{since: now}); r.names == nil {
			r.names = map[string]*name{}
		}
		r.names[host] = n
	} else if now.Sub(n.latest.began) < min(max(now.Sub(n.since)/8, shortestUse), longestUse) {
		return n.latest, n.last
	}
	l := &lookup{began: now, done: make(chan struct{})}
	n.latest = l
	go func() { // it outlives its callers, so that a slow answer serves the next try
		defer close(l.done)
		l.found, l.err = r.lookUp(host)
		r.mu.Lock()
		defer r.mu.Unlock()
		n.note(l.found)
	}()
	return l, n.last
}

func (n *name) note(found []string) {
	absent := len(found) == 0
	isNew := func(address string) bool { return !slices.Contains(n.last, address) }
	if absent != n.absent || slices.ContainsFunc(found, isNew) {
		n.since = time.Now()
	}
	if n.absent = absent; !absent {
		n.last = found
	}
}

func (r *resolver) lookUp(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), giveUpAfter)
	defer cancel()
	began := time.Now()
	var first atomic.Bool // the first server has answered
	found, err := hedge.First(ctx, nameServers, nextAfter, func(ctx context.Context, skip int) ([]string, error) {
		found, err := r.ask(ctx, host, skip)
		first.CompareAndSwap(false, skip == 0 && ctx.Err() == nil)
		return found, err
	}, nil)
	if took := time.Since(began); !first.Load() || took > time.Second {
		r.complaints.Do(func() {
			slog.Warn("a slow lookup: see that every name server in /etc/resolv.conf answers", "host", host, "took", took, "err", err)
		})
	}
	return found, err
}

var errSkipped = errors.New("this name server has been asked already")

// ask leaves the hosts file, the search list and the servers' addresses to the standard library.
func ask(ctx context.Context, host string, skip int) ([]string, error) {
	if skip == 0 {
		found, err := net.DefaultResolver.LookupHost(ctx, host)
		systemSight.note(err)
		return found, err
	}
	return (&net.Resolver{PreferGo: true, Dial: skipping(skip)}).LookupHost(ctx, host)
}

// skipping returns a dialer that refuses the first n addresses which it is given.
func skipping(n int) DialFunc {
	var mu sync.Mutex
	var skipped []string
	return func(ctx context.Context, network, server string) (net.Conn, error) {
		mu.Lock()
		if len(skipped) < n && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		skip := slices.Contains(skipped, server)
		mu.Unlock()
		if skip {
			return nil, errSkipped
		}
		return new(net.Dialer).DialContext(ctx, network, server)
	}
}

// A DialFunc is like [net.Dialer.DialContext].
type DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// Dialer returns d's DialContext, with its lookups made by [Host].
func Dialer(d *net.Dialer) DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(addr)
		if _, named := netip.ParseAddr(host); err != nil || named == nil {
			return d.DialContext(ctx, network, addr)
		}
		if d.Timeout > 0 {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, d.Timeout)
			defer cancel()
		}
		ips, err := Host(ctx, host)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return hedge.First(ctx, len(ips), nextAfter, func(ctx context.Context, i int) (net.Conn, error) {
			return d.DialContext(ctx, network, net.JoinHostPort(ips[i], port))
		}, func(c net.Conn) { c.Close() })
	}
}
