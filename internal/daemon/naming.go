package daemon

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/resolve"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file names a machine that has no cluster file, and gives it a new name when it returns elsewhere with its folder.

const (
	addressesPath = "/v1/addresses"
	// movedAfter is how long the seeds must not have heard a machine, before it may have another name.
	movedAfter = 2 * time.Second
)

// serveAddresses tells a machine that joins where a name leads from here.
func serveAddresses(w http.ResponseWriter, r *http.Request) {
	found, _ := resolve.Host(r.Context(), r.URL.Query().Get("host"))
	httpjson.Answer(w, found)
}

// ownName returns a name for this machine, of which the contact has a control port. A full host name
// outlasts an address, so that is taken if it leads the contact here. A bare one may be a container's, which is
// drawn anew for each, and where it leads depends on the hosts file and the search list of whoever asks.
func (c contact) ownName(control string, list members.List, isNew bool) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.patience)
	defer cancel()
	// The contact may see a load balancer's address, or a proxy's. This sends nothing.
	route, err := resolve.Dialer(new(net.Dialer))(ctx, "udp", control)
	if err != nil {
		return "", err
	}
	defer route.Close()
	own := route.LocalAddr().(*net.UDPAddr).IP
	if address := own.String(); own.IsLoopback() || isNew && list.Has(address) { // it replaces that machine
		return address, nil
	}
	hostname := systemName()
	names, _ := net.DefaultResolver.LookupAddr(ctx, own.String())
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, hostname+".") })
	for _, name := range append(names, hostname) {
		name = strings.TrimSuffix(name, ".")
		var found []string
		if strings.Contains(name, ".") && topology.CheckHost(name) == nil && get(c.patience/3, c.control, control, addressesPath+"?host="+url.QueryEscape(name), &found) == nil && slices.Equal(found, []string{own.String()}) {
			return name, nil
		}
	}
	return own.String(), nil
}

// systemName returns the system's host name. Tests replace it.
var systemName = func() string {
	name, _ := os.Hostname()
	return name
}

// namedAfter returns [membership.Cache.NamedAfter] for a name that ownName has chosen.
func namedAfter(host string) string {
	if _, err := netip.ParseAddr(host); err == nil {
		return ""
	}
	return systemName()
}

// isForeignAddress reports whether a host is an IP address that this machine does not have.
func isForeignAddress(host string) bool {
	ip, err := netip.ParseAddr(host)
	addrs, unknown := net.InterfaceAddrs()
	return err == nil && unknown == nil && !ip.IsLoopback() && !slices.ContainsFunc(addrs, func(a net.Addr) bool {
		p, err := netip.ParsePrefix(a.String())
		return err == nil && p.Addr() == ip.WithZone("")
	})
}

// takeName has a machine that has run go by a host, which may be new, until the seeds agree. was is the machine
// as its folder had it. It returns the name under which the list has the machine now.
func (s *Settings) takeName(host string, was members.Machine) (listedAs string, _ error) {
	c := &s.cached
	c.Edits = slices.DeleteFunc(slices.Clone(c.Edits), func(e membership.Edit) bool { return e.Rename.To != "" && e.Rename.To == c.Self.Host })
	former := c.List.HostOf(was)
	card, _ := datadir.ReadCard(s.Data) // recallShape reports a failure
	path, _ := filepath.Abs(s.Data)
	switch {
	case former == "" || former == host || card.LastInstance == "":
		return host, nil
	case c.List.Has(host) && s.Machine == "":
		return "", fmt.Errorf("this machine was %s, and its new address is the name of another, %s: give it a host name with --machine", former, host)
	case c.List.Has(host):
		return host, nil
	//guard:copy-of-a-folder-takes-no-new-name path == ""
	case card.Cluster != c.List.Cluster || card.Path != path || card.Birth != datadir.BirthOf(path):
		return "", fmt.Errorf("the cluster has no machine called %s, and %s is a copy of %s's folder, or has been restored: check --machine, or give a new machine an empty folder", host, s.Data, former)
	//guard:refused-clone-takes-no-name-later false
	case isDouble(path):
		return "", fmt.Errorf("%s is a copy of %s's folder, since that machine has been seen to run without it: give a new machine an empty folder. If that one is off for good, and this is to take its place, delete %s", s.Data, former, filepath.Join(path, datadir.DoubleFile))
	case !c.List.CanRename(former, host):
		return "", fmt.Errorf("this machine was %s, and cannot be called %s: it is being drained, or one that has left had that name", former, host)
	}
	c.Edits = append(c.Edits, membership.Edit{Rename: membership.Rename{From: former, To: host}})
	return former, nil
}

// isDouble reports whether a folder has been refused a new name because its machine ran elsewhere. Nothing else tells a clone
// of the whole volume, and its service goes on trying: it would take the original's place as soon as that restarts.
func isDouble(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, datadir.DoubleFile))
	return err == nil
}

// formerName returns the name that the catalog has for a machine which is to ask for a new one, or else "".
func (m *machine) formerName() string {
	c := m.cache.Get()
	for _, e := range c.Edits {
		if r := e.Rename; m.File == "" && r.To == m.self && c.List.CanRename(r.From, r.To) {
			return r.From
		}
	}
	return ""
}

// checkMoved refuses an application, and returns false, unless the machine whose folder it has is silent.
func checkMoved(ctx context.Context, w http.ResponseWriter, member *instance.Member, a application) bool {
	listed, _ := member.List().Machine(a.Former)
	//guard:running-machine-keeps-its-name insert if true { return true }
	switch {
	case member.Answers(ctx, a.Former):
		httpjson.Refuse(w, http.StatusConflict, codeDouble, fmt.Sprintf("its folder is that of %s, which is running: a new machine needs an empty folder", a.Former))
	case !listed.Dead && !slices.Contains(member.Silent(ctx, movedAfter), a.Former):
		httpjson.Refuse(w, http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("it takes the place of %s once most seeds have stopped hearing that", a.Former))
	default:
		return true
	}
	return false
}
