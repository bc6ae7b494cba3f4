package members

import (
	"fmt"
	"strings"
	"unicode"
)

func unseen(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) }

// TrimZone returns a zone's name without the white space, line end or byte order mark around it.
func TrimZone(zone string) string { return strings.TrimFunc(zone, unseen) }

// fold returns what names that differ only by case or white space have in common. A stored list may have such names.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unseen(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

// A Spelling remembers the names of some machines and their zones. The zero Spelling has none.
type Spelling struct{ hosts, zones map[string]string }

// Add returns an error if a machine's name, or its zone's, differs from an earlier one only by case or white space.
func (s *Spelling) Add(host, zone string) error {
	if s.hosts == nil {
		s.hosts, s.zones = map[string]string{}, map[string]string{}
	}
	add := func(known map[string]string, what, name string) error {
		if other, ok := known[fold(name)]; ok && other != name {
			return fmt.Errorf("the %s %q and %q differ only by case or white space: spell them alike, or give one another name", what, other, name)
		}
		known[fold(name)] = name
		return nil
	}
	if err := add(s.hosts, "machines", host); err != nil {
		return err
	}
	return add(s.zones, "zones", TrimZone(zone))
}

// checkSpelling is Add for a machine that is new to the list, or to its zone.
func (l List) checkSpelling(s Spec) error {
	if own, _ := l.Machine(s.Host); l.Has(s.Host) && fold(own.Zone) == fold(s.Zone) {
		return nil
	}
	var names Spelling
	for _, m := range l.Machines {
		if !m.Gone && m.Host != s.Host {
			names.Add(m.Host, m.Zone) // what is listed already keeps no other out
		}
	}
	return names.Add(s.Host, s.Zone)
}
