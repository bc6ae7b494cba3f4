// Package resolve finds hosts by name while some name servers are silent or slow.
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
)

// A resolver remembers the addresses that it has found.
type resolver struct {
	// ask looks a host up, without the first so many name servers.
	ask        func(ctx context.Context, host string, skip int) ([]string, error)
	last       sync.Map // of []string, by host
	complaints rate.Sometimes
}

var system = resolver{ask: ask, complaints: rate.Sometimes{Interval: time.Minute}}

// Host returns a host's addresses. If no name server answers soon, they are the last that
// the process has found. Every server checks who calls it, so a stale one only costs time.
func Host(ctx context.Context, host string) ([]string, error) { return system.host(ctx, host) }

func (r *resolver) host(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	var found []string
	var err error
	done := make(chan struct{})
	go func() { // it outlives ctx, so that a slow answer serves the next try
		defer close(done)
		found, err = r.lookUp(host)
	}()
	var stale <-chan time.Time
	last, known := r.last.Load(host)
	if known {
		stale = time.After(staleAfter)
	}
	select {
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered", Name: host, IsTimeout: true}
	case <-done:
		if dns, _ := errors.AsType[*net.DNSError](err); !known || dns == nil || dns.IsNotFound {
			return slices.Clone(found), err
		}
	case <-stale:
	}
	return slices.Clone(last.([]string)), nil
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
	if err == nil {
		r.last.Store(host, found)
	}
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

// Dialer returns d's DialContext for TCP, with its lookups made by [Host].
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
