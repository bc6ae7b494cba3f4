package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"

	"github.com/BurntSushi/toml"

	"github.com/ferrybook/mayfly/internal/proto/members"
)

// maxMachines bounds what a slip in a range can allocate.
const maxMachines = 10_000

// A File is a cluster file.
type File struct {
	Settings map[string][]string // the flags of `up`, by name; a list repeats the flag
	Machines []Machine           // in the order that they first appear
}

// Parse reads a cluster file. A host that is named in several [[machines]]
// tables runs what they all give it, and has the zone that any of them gives it.
func Parse(text []byte) (File, error) {
	var doc struct {
		Settings map[string]any
		Machines []struct {
			Hosts []string
			Zone  string
			Roles
		}
	}
	meta, err := toml.Decode(string(text), &doc)
	if err != nil {
		return File{}, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return File{}, fmt.Errorf("unknown key %q: the file has [settings], and [[machines]] with hosts, zone, shards, mailboxes, launchers, keepers and gateways", unknown[0])
	}

	f := File{Settings: map[string][]string{}}
	for name, value := range doc.Settings {
		f.Settings[name] = flagValues(value)
	}
	index := map[string]int{}
	for i, table := range doc.Machines {
		table.Zone = members.TrimZone(table.Zone)
		hosts, err := expandAll(table.Hosts)
		if err == nil && (table.Zone == "" || table.Roles != Roles{}) { // a table may give only a zone
			err = table.Roles.Check()
		}
		if err != nil {
			return File{}, fmt.Errorf("[[machines]] table %d: %w", i+1, err)
		}
		for _, host := range hosts {
			if _, ok := index[host]; !ok {
				index[host] = len(f.Machines)
				f.Machines = append(f.Machines, Machine{Host: host})
			}
			m := &f.Machines[index[host]]
			if m.Zone != "" && table.Zone != "" && m.Zone != table.Zone {
				return File{}, fmt.Errorf("[[machines]] table %d: %s is already in the zone %q", i+1, host, m.Zone)
			}
			m.Zone = cmp.Or(m.Zone, table.Zone)
			m.Roles = m.Plus(table.Roles)
		}
		if len(f.Machines) > maxMachines {
			return File{}, errTooMany
		}
	}
	if len(f.Machines) == 0 {
		return File{}, errors.New("there are no [[machines]]")
	}
	var names members.Spelling
	for _, m := range f.Machines {
		if err := names.Add(m.Host, m.Zone); err != nil {
			return File{}, err
		}
	}
	return f, nil
}

// flagValues spells a TOML value as it would be on a command line.
func flagValues(v any) []string {
	list, ok := v.([]any)
	if !ok {
		list = []any{v}
	}
	parts := make([]string, len(list))
	for i, item := range list {
		parts[i] = fmt.Sprint(item)
	}
	return parts
}

var (
	errTooMany = fmt.Errorf("more than %d machines", maxMachines)

	firstRange = regexp.MustCompile(`^([^\[]*)\[(\d{1,9})-(\d{1,9})\](.*)$`)
	hostName   = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9_.-]{0,251}[A-Za-z0-9])?$`)
)

func expandAll(patterns []string) (hosts []string, err error) {
	if len(patterns) == 0 {
		return nil, errors.New("it names no hosts")
	}
	for _, p := range patterns {
		if hosts, err = expand(hosts, p); err != nil {
			return nil, fmt.Errorf("hosts %q: %w", p, err)
		}
	}
	seen := map[string]bool{}
	for _, host := range hosts {
		if seen[host] {
			return nil, fmt.Errorf("it names %s twice", host)
		}
		seen[host] = true
	}
	return hosts, nil
}

// expand appends the hosts of a pattern such as "rack[1-3]-w[01-40]". Numbers are
// as wide as the first of their range.
func expand(hosts []string, pattern string) (_ []string, err error) {
	m := firstRange.FindStringSubmatch(pattern)
	if m == nil {
		if CheckHost(pattern) != nil {
			return nil, errors.New("not a host name, an IP address, or one with ranges such as [1-20]")
		}
		if len(hosts) >= maxMachines {
			return nil, errTooMany
		}
		return append(hosts, pattern), nil
	}
	from, _ := strconv.Atoi(m[2])
	to, _ := strconv.Atoi(m[3])
	if from > to {
		return nil, errors.New("a range runs backwards")
	}
	for n := from; n <= to && err == nil; n++ {
		hosts, err = expand(hosts, fmt.Sprintf("%s%0*d%s", m[1], len(m[2]), n, m[4]))
	}
	return hosts, err
}

// CheckHost returns an error unless a machine can have that name.
func CheckHost(host string) error {
	if ip, err := netip.ParseAddr(host); (err != nil || ip.Zone() != "") && !hostName.MatchString(host) {
		return errors.New("it is not a host name or an IP address")
	}
	return nil
}
