package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file finds the list of machines by which a machine starts, and the machine in it.

// survey returns what the data folder remembers, with what the cluster file, --join or a lone machine's flags add to that.
func (m *machine) survey() (c membership.Cache, err error) {
	hostname, _ := os.Hostname()
	hostname, c = cmp.Or(hostname, "localhost"), m.cached
	switch {
	case m.File != "":
		err = m.surveyFile(&c, hostname)
	case m.IsLone() && m.lacksOthersDisks():
		return c, fmt.Errorf("%s is the folder of %s, which is one of several machines: give --cluster or --join", m.Data, c.Self.Host)
	case m.IsLone():
		self := members.Spec{Host: hostname, Roles: m.Roles, Exact: true}
		if err := m.checkSpecs([]members.Spec{self}); err != nil {
			return c, err
		}
		list := members.First([]members.Spec{self}, nil)
		list.Alone = true
		c = membership.Cache{Self: self, List: list.After(c.List)}
	case !c.List.Has(c.Self.Host) && m.isNew(): // it starts as if a file listed it, and asks the seeds to agree
		c.List = c.List.Clone()
		c.List.Cluster, c.List.Revision = "", 0
		err = c.List.Admit(c.Self)
	}
	if err != nil {
		return c, err
	}
	list := c.Edits.On(c.List)
	if _, listed := list.Machine(c.Self.Host); !listed {
		last, _ := membership.Read(m.Data)
		return c, fmt.Errorf("the cluster has no machine called %s, and %s has been %s's: check --machine, or give a new machine an empty folder",
			c.Self.Host, m.Data, cmp.Or(last.Self.Host, "another"))
	}
	if !m.IsLone() {
		c.Own = m.started
	}
	m.self, m.topology = c.Self.Host, topology.Of(list, c.Self.Host)
	return c, nil
}

// lacksOthersDisks reports whether the machine, on its own, would run empty disks in the place of other machines' shards.
// Its own disk would then have run in a copy of the cluster, and be refused ever after.
func (m *machine) lacksOthersDisks() bool {
	for n, s := range m.cached.List.Shards() {
		_, err := os.Stat(filepath.Join(m.Data, topology.ID(topology.Store, n)))
		if err != nil && !s.Gone && s.Host != m.cached.Self.Host && storeKind(m.storeURL(n)) == "disk" {
			return m.ClusterID == ""
		}
	}
	return false
}

func (s *Settings) surveyFile(c *membership.Cache, hostname string) error {
	specs, err := s.fileSpecs()
	if err != nil {
		return err
	}
	if len(specs) > 1 && s.SecretFile == "" {
		return errNoSecret
	}
	if c.List.Revision == 0 || c.List.Alone {
		first := slices.Clone(specs)
		for i := range first {
			first[i].Exact = !s.StandIn
		}
		list := members.Restored(first, s.originHosts(), s.restoredZones...)
		list.SetCatalog(&c.List.Catalog)
		if card, _ := datadir.ReadCard(s.Data); card.OriginRetention != 0 { // checkCard reports a failure
			list.Settings = members.Settings{members.LogRetention: {Value: card.OriginRetention}}
		}
		*c = membership.Cache{List: list}
	}
	names := []string{s.Machine}
	if s.Machine == "" {
		names = ownNames(hostname)
	}
	inFile := func(name string) bool {
		return slices.ContainsFunc(specs, func(spec members.Spec) bool { return spec.Host == name })
	}
	if i := slices.IndexFunc(names, inFile); i >= 0 {
		c.Self.Host = names[i]
	} else if !slices.Contains(names, c.Self.Host) {
		return fmt.Errorf("%s has no host called %s: say which machine this is with --machine", s.File, strings.Join(names, " or "))
	}
	c.Settings = nil
	s.noteFile(c, specs)
	return nil
}

var errNoSecret = errors.New("machines must share a secret: make one with `mayfly secret FILE`, copy it to each, and name it with --secret-file")

// fileSpecs reads the machines of the cluster file.
func (s *Settings) fileSpecs() ([]members.Spec, error) {
	file, err := readFile(s.File)
	if err != nil {
		return nil, err
	}
	specs := topology.Specs(file.Machines)
	if err := s.checkSpecs(specs); err != nil {
		return nil, fmt.Errorf("%s: %w", s.File, err)
	}
	return specs, nil
}

// checkSpecs returns an error unless some machines make a cluster, by themselves or with those that have joined them.
func (s *Settings) checkSpecs(specs []members.Spec) error {
	for _, spec := range specs {
		if err := spec.Roles.Check(); err != nil {
			return fmt.Errorf("%s: %w", spec.Host, err)
		}
	}
	check := func(specs []members.Spec) error {
		specs = slices.Clone(specs)
		for i := range specs {
			specs[i].Exact = specs[i].Exact || !s.StandIn
		}
		return topology.Of(members.First(specs, nil), "").Check(s.outside())
	}
	err := check(specs)
	if err == nil || s.IsLone() {
		return err
	}
	for _, m := range s.cached.List.Machines {
		named := func(spec members.Spec) bool { return spec.Host == m.Host }
		if !m.Gone && !slices.ContainsFunc(specs, named) && !slices.ContainsFunc(s.cached.File, named) {
			specs = append(slices.Clip(specs), members.Spec{Host: m.Host, Zone: m.Zone, Roles: m.Runs()})
		}
	}
	if check(specs) == nil {
		return nil
	}
	return err
}

// noteFile takes in the machines of the cluster file, as it now is.
func (s *Settings) noteFile(c *membership.Cache, specs []members.Spec) {
	if c.File != nil {
		edits, omitted := membership.Diff(c.File, specs)
		c.Edits = c.Edits.Then(edits.Of(c.Self.Host))
		for _, host := range omitted {
			if m, _ := c.List.Machine(host); c.List.Has(host) && !m.Draining {
				slog.Warn(fmt.Sprintf("the cluster file no longer lists %s, which has shards, and stays in the cluster until `mayfly drain %[1]s`", host))
			}
		}
	}
	c.File = specs
	if i := slices.IndexFunc(specs, func(spec members.Spec) bool { return spec.Host == c.Self.Host }); i >= 0 {
		c.Self = specs[i]
	}
	c.Self.Exact = !s.StandIn
}

// originHosts returns the machine of each shard, if the cluster is a restored one.
func (s *Settings) originHosts() []string {
	if card, _ := datadir.ReadCard(s.Data); s.restoredHosts == nil && card.Origin.Cluster != "" { // checkCard reports a failure
		return card.ShardHosts
	}
	return s.restoredHosts
}

func readFile(path string) (topology.File, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return topology.File{}, err
	}
	file, err := topology.Parse(data)
	if err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// outside returns the settings that replace a kind of server with a service.
func (s *Settings) outside() map[topology.Kind]string {
	settings := map[topology.Kind]string{}
	if len(s.NATS) > 0 {
		settings[topology.Mailbox] = "nats"
	}
	if len(s.Functions) > 0 {
		settings[topology.Launcher] = "lambda"
	}
	return settings
}

// ownNames returns what a cluster file might call this machine.
func ownNames(hostname string) []string {
	short, _, _ := strings.Cut(hostname, ".")
	names := slices.Compact([]string{hostname, short})
	addrs, _ := net.InterfaceAddrs()
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil && p.Addr().IsGlobalUnicast() {
			names = append(names, p.Addr().String())
		}
	}
	return names
}
