package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file decides whether a failover could lose an acknowledged write.
//
// Anyone may promote any standby, and the primary is never told. So once a shard
// has seen a standby it writes that down, and from then on answers only while every
// commit waits for that standby, attached or not. The note travels in PostgreSQL's
// log like any other write. A promoted server that finds it therefore has all that
// was acknowledged: what came earlier is before the note in the log, and what came
// later waited. A promoted server that does not find it refuses to serve, and so does
// one that finds another's name in it: it got the note, but nothing waited for it.

// A Failover is what the operator says of a server's standbys, with the URL's
// parameter "failover".
type Failover string

const (
	// Synchronous is the default: no standby may lack an acknowledged write.
	Synchronous Failover = "synchronous"
	// Minority says that the server holds a minority of any group's records, and
	// fails independently of the others. A failover is then one disk's rollback.
	// It allows asynchronous standbys; what that gains in speed was not measured. It is off because Mayfly cannot
	// check that servers fail independently. Choose it when they do, and each has at most two shards. See
	// journal/decisions/standbys.md and journal/bugs/w1-unseen-failovers.md.
	Minority Failover = "minority"
	// AcceptLoss says that the operator answers for what a failover loses.
	// It allows quorum commit and any other arrangement; what that gains in speed was not measured. It is off
	// because a failover can then lose saved writes. Choose it only with a manager that promotes no standby that
	// lags. See journal/decisions/standbys.md and journal/bugs/a8-failover-accept-loss.md.
	AcceptLoss Failover = "accept-loss"
)

// An arrangement is what the SQL function of that name returns. Any role can see
// all of it, which is not so of a standby's sync_state or its place in the log.
type arrangement struct {
	Timeline     int64    `json:"timeline"` // rises at each promotion
	Name         string   `json:"cluster_name"`
	Commit       string   `json:"synchronous_commit"`
	StandbyNames string   `json:"synchronous_standby_names"`
	Physical     []string `json:"physical"` // the names of those who stream the log now
	Logical      []string `json:"logical"`
	Note         *note    `json:"note"`

	Senders map[int]string `json:"senders"` // Physical again, by the process that serves each

	loaded time.Time // when the session that showed it last read the settings

	slot, application string // see streamedAsSQL
	target            string // see targetSQL
	system            int64  // the server's system identifier, which its copies share
}

// A note is the row of the table mayfly_server.standbys.
type note struct {
	Timeline int64    `json:"timeline"`
	Names    []string `json:"names"`  // of the standbys seen on that timeline, in order
	System   int64    `json:"system"` // whose timeline that is; 0 in format 2
}

// timelineOn returns the last timeline of a system that the note vouches for. After
// pg_upgrade, or a restore of a dump, the note is in another system, which counts from 1 again.
func (n *note) timelineOn(system int64) int64 {
	//guard:note-of-another-system-vouches-for-no-promotion false
	if n.System != 0 && n.System != system {
		return 1
	}
	return n.Timeline
}

func (n *note) equals(other *note) bool {
	return n == other || n != nil && other != nil && n.Timeline == other.Timeline && n.System == other.System && slices.Equal(n.Names, other.Names)
}

// notStandby matches the names of those who stream the log and are never promoted.
var notStandby = regexp.MustCompile(`^(pg_basebackup|pg_receivewal|barman|nofailover)`)

// waits reports whether commits wait for some other server.
func (a arrangement) waits() bool { return a.StandbyNames != "" && a.Commit != "local" }

// lacksStandby reports whether a standby in the note is not attached.
func (a arrangement) lacksStandby() bool {
	return slices.ContainsFunc(a.Note.Names, func(name string) bool { return !slices.Contains(a.Physical, name) })
}

// notedSenders returns the Senders that serve standbys in the note.
func (a arrangement) notedSenders() map[int]string {
	senders := maps.Clone(a.Senders)
	maps.DeleteFunc(senders, func(_ int, name string) bool { return !slices.Contains(a.Note.Names, name) })
	return senders
}

// streamedAsSQL selects what a standby, promoted or not, shows of its link to the primary: its
// slot, and its application_name, which only a member of pg_read_all_settings can see.
const streamedAsSQL = `current_setting('primary_slot_name'), coalesce((
	SELECT substring(setting FROM '(?:^|[ ?&])application_name *= *''?([^ ''&]+)') FROM pg_settings WHERE name = 'primary_conninfo'), '')`

// targetSQL selects the setting, if any, at which a standby stops replaying. It goes on confirming commits, and its promotion discards them.
const targetSQL = `coalesce((SELECT min(name || ' = ' || current_setting(name)) FROM
	unnest(ARRAY['recovery_target', 'recovery_target_lsn', 'recovery_target_name', 'recovery_target_time', 'recovery_target_xid']) AS name
	WHERE current_setting(name) <> ''), '')`

// slotName spells a standby's name as a slot's, as Patroni does.
var slotName = strings.NewReplacer("-", "_", ".", "_").Replace

// streamedAs reports whether the server streamed the log under a name while it was a standby. That is its
// cluster_name as a rule. Patroni gives all its members the same one, and names each in its link to the primary.
func (a arrangement) streamedAs(name string) bool {
	if strings.EqualFold(name, cmp.Or(a.Name, "walreceiver")) {
		return true
	}
	return !notStandby.MatchString(a.Name) && name != "" && (strings.EqualFold(name, a.application) || strings.EqualFold(slotName(name), a.slot))
}

// judge returns the note that must be stored, and why the shard may not serve.
func (a arrangement) judge(failover Failover) (*note, error) {
	next := &note{Timeline: a.Timeline, Names: []string{}, System: a.system}
	if failover != Synchronous {
		return next, nil
	}
	switch last := a.Note; {
	case last == nil:
		return nil, ErrNoteLost
	case a.Timeline <= last.timelineOn(a.system):
		next.Names = append(next.Names, last.Names...)
	case len(last.Names) == 0:
		return last, errors.New("this server was promoted or recovered from a copy that commits did not wait for, so it may lack acknowledged writes")
	case len(last.Names) > 1:
		return last, fmt.Errorf("this server was promoted from among the standbys %q, and the others would fall behind unseen", last.Names)
	//guard:promoted-standby-is-one-that-was-waited-for false
	case !a.streamedAs(last.Names[0]):
		return last, fmt.Errorf("this server was promoted with the cluster_name %q, and commits waited only for %q, so it may lack acknowledged writes", a.Name, last.Names[0])
	//guard:standby-that-was-promoted-at-recovery-target-is-refused false
	case a.target != "":
		return last, fmt.Errorf("this server was promoted with %s, so it may lack acknowledged writes", a.target)
	}

	for _, name := range a.Physical {
		if !notStandby.MatchString(name) && !slices.Contains(next.Names, name) {
			next.Names = append(next.Names, name)
		}
	}
	slices.Sort(next.Names)
	return next, a.checkWaitsFor(next.Names)
}

// checkWaitsFor returns an error unless every commit waits until each of the
// standbys has it on disk.
func (a arrangement) checkWaitsFor(standbys []string) error {
	if len(standbys) == 0 {
		return nil
	}
	rule := parseStandbyNames(a.StandbyNames)
	for _, name := range standbys {
		if !rule.lists(name) {
			return fmt.Errorf("the standby %q is asynchronous (synchronous_standby_names is %q), so a failover to it would lose acknowledged writes", name, a.StandbyNames)
		}
	}
	if a.Commit != "on" && a.Commit != "remote_apply" {
		return fmt.Errorf("with synchronous_commit = %s a commit does not wait for a standby's disk, so a failover could lose acknowledged writes", a.Commit)
	}

	// Whoever the rule lists can answer in a standby's place, be it a backup, an archiver or a second
	// server of the same name. It need not be attached now: it can come and go between a call's two looks.
	//guard:wildcard-does-not-stand-for-standby false
	if slices.Contains(rule.names, "*") {
		return fmt.Errorf("a backup or any other reader of the log could confirm a commit that a standby lacks: name %q in synchronous_standby_names, in place of *", standbys)
	}
	listed := slices.DeleteFunc(slices.Concat(a.Physical, a.Logical), func(name string) bool { return !rule.lists(name) })
	for _, name := range standbys {
		if !slices.Contains(a.Physical, name) {
			listed = append(listed, name)
		}
	}
	//guard:listed-name-counts-though-nobody-has-it rule.names[:0]
	for _, name := range rule.names {
		if !hasName(listed, name) {
			listed = append(listed, name)
		}
	}
	if len(listed) > rule.count {
		return fmt.Errorf("a commit waits for only %d of %q, so a failover to another would lose acknowledged writes", rule.count, listed)
	}
	return nil
}

// A standbyRule is a value of synchronous_standby_names: a commit waits for count
// servers among those with the names.
type standbyRule struct {
	count int
	names []string
}

var (
	countedNames = regexp.MustCompile(`(?is)^\s*(?:any|first)?\s*(\d+)\s*\((.*)\)\s*$`)
	standbyName  = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,"]+`)
)

// parseStandbyNames parses a value that PostgreSQL has accepted.
func parseStandbyNames(setting string) standbyRule {
	rule := standbyRule{count: 1}
	if m := countedNames.FindStringSubmatch(setting); m != nil {
		rule.count, _ = strconv.Atoi(m[1])
		setting = m[2]
	}
	for _, name := range standbyName.FindAllString(setting, -1) {
		if name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		rule.names = append(rule.names, name)
	}
	return rule
}

func (r standbyRule) lists(standby string) bool {
	return hasName(r.names, "*") || hasName(r.names, standby)
}

// hasName compares names as PostgreSQL does.
func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
}
