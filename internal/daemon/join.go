package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/members"
)

// This file is `up --join`. A running machine stands in for the cluster file: it gives the settings and
// the list of machines. Nothing changes in the cluster until the newcomer has checked itself: see admit.go.

// completeJoined is readFile for a machine that has no cluster file.
func (s *Settings) completeJoined(f *pflag.FlagSet) error {
	c := &s.cached
	forgetCopiedTrust(c)
	was, _ := c.Edits.On(c.List).Machine(c.Self.Host)
	// `mayfly restore` leaves a machine its name.
	host, moves := cmp.Or(s.Machine, c.Self.Host), f.Lookup("listen") != nil
	lostAddress := moves && s.Machine == "" && isForeignAddress(host)
	wanted := host
	if lostAddress || moves && s.Machine == "" && c.NamedAfter != "" && c.NamedAfter != systemName() {
		wanted = ""
	}
	if s.Machine != "" {
		c.NamedAfter = ""
	}
	s.SecretFile = cmp.Or(s.SecretFile, strings.Join(c.Settings["secret-file"], ""))
	if s.Join != "" {
		contact, err := s.newContact()
		if err != nil {
			return fmt.Errorf("--join %s: %w", s.Join, err)
		}
		switch name, err := s.askContact(contact, wanted, f); {
		case err == nil:
			if host, lostAddress = name, false; wanted == "" {
				c.NamedAfter = namedAfter(host)
			}
		// That machine may have left long ago, and anything may have its address now.
		case c.Settings != nil && (errors.Is(err, errNoContact) || c.Contact == s.Join && host == c.Self.Host):
			if !s.askSeeds(contact) {
				slog.Warn("this machine has joined before, and goes by what it remembers", "join", s.Join, "cause", err)
			}
		default:
			return fmt.Errorf("--join %s: %w", s.Join, err)
		}
	}
	if lostAddress {
		return fmt.Errorf("this machine no longer has the address %s, which is its name: give it a new one with --machine, or --join a machine that runs", c.Self.Host)
	}
	if err := topology.CheckHost(host); err != nil {
		return fmt.Errorf("--machine %.80q: %w", host, err)
	}
	listedAs := host
	if moves {
		var err error
		if listedAs, err = s.takeName(host, was); err != nil {
			return err
		}
	}
	if s.SecretFile != "" {
		path, err := filepath.Abs(s.SecretFile)
		if err != nil {
			return err
		}
		c.Settings["secret-file"] = []string{path}
	}
	// `mayfly restore` has fewer flags.
	known := maps.Clone(c.Settings)
	maps.DeleteFunc(known, func(name string, _ []string) bool { return f.Lookup(name) == nil })
	if err := s.takeSettings(f, known); err != nil {
		return fmt.Errorf("the cluster's settings: %w", err)
	}
	if !f.Changed("routes") {
		s.Routes = 0
	}
	c.Self = s.joinedSpec(f, listedAs)
	c.Self.Host = host
	return nil
}

// forgetCopiedTrust drops a remembered --trust-disks-after that may be the copy of a flag, which releases up to 0.4.0 passed on.
// It would count as this machine's own word once it has a say, and outlast the flag.
func forgetCopiedTrust(c *membership.Cache) {
	copied, _ := time.ParseDuration(strings.Join(c.Settings[members.TrustDisksAfter], ""))
	//guard:remembered-flag-trusts-no-disk !c.List.Settings[members.TrustDisksAfter].HasWithoutFlags(copied) => copied < 0
	if !c.List.Settings[members.TrustDisksAfter].HasWithoutFlags(copied) {
		delete(c.Settings, members.TrustDisksAfter)
	}
}

// joinedSpec returns the roles that the flags give, and for the rest those that the machine has, or the defaults.
func (s *Settings) joinedSpec(f *pflag.FlagSet, host string) members.Spec {
	spec := members.Spec{Host: host, Roles: topology.Roles{Shards: 1, Launchers: 1}}
	if len(s.Functions) > 0 {
		spec.Roles.Launchers = 0
	}
	if listed, _ := s.cached.List.Machine(host); s.cached.List.Has(host) {
		spec = listed.Spec
	} else if f.Changed("listen") {
		spec.Roles.Gateways = 1
	}
	for name, role := range map[string]*int{
		"shards": &spec.Roles.Shards, "mailboxes": &spec.Roles.Mailboxes, "launchers": &spec.Roles.Launchers,
		"keepers": &spec.Roles.Keepers, "gateways": &spec.Roles.Gateways,
	} {
		if f.Changed(name) {
			*role, _ = f.GetInt(name)
		}
	}
	spec.Zone, spec.Exact = cmp.Or(members.TrimZone(s.Zone), spec.Zone), !s.StandIn
	return spec
}

var errNoContact = errors.New("no running cluster answers there")

// A contact is the machine at --join.
type contact struct {
	address        string
	patience       time.Duration
	admin, control auth.Security
}

func (s *Settings) newContact() (contact, error) {
	address, https := strings.CutPrefix(strings.TrimSuffix(strings.TrimPrefix(text.Trim(s.Join), "http://"), "/"), "https://")
	if !isAddress(address) {
		return contact{}, errors.New("it must be the host:port of a machine's admin API")
	}
	patience := 2 * askPatience
	if s.cached.Settings != nil { // it has joined before, and a machine that is down must not hold up its restart
		patience = time.Second
		host, _, _ := net.SplitHostPort(address)
		if m, _ := s.cached.List.Machine(host); m.Dead || m.Gone {
			patience /= 5
		}
	}
	secret, err := keyring.ReadSecret(cmp.Or(s.SecretFile, filepath.Join(s.Data, datadir.SecretFile)))
	if errors.Is(err, fs.ErrNotExist) && s.SecretFile == "" {
		return contact{}, errors.New("a machine needs the cluster's secret: copy it here, and name it with --secret-file")
	} else if err != nil {
		return contact{}, err
	}
	keys := keyring.New(secret, s.TLS || https || s.JoinCA != "" || strings.Join(s.cached.Settings["tls"], "") == "true")
	security, err := auth.FromEnv(EnvAdminToken)
	if security.CA = keys.CA(); err == nil && s.JoinCA != "" {
		var pem []byte
		if pem, err = text.ReadFile(s.JoinCA); err == nil && !x509.NewCertPool().AppendCertsFromPEM(pem) {
			err = fmt.Errorf("--ca %s holds no certificate", s.JoinCA)
		}
		security.CA += string(pem)
	}
	return contact{address, max(patience, s.joinPatience), security, keys.Link("control").Client()}, err
}

// askContact puts what the contact says into s.cached. It returns host, or if that is empty, a name for this machine.
func (s *Settings) askContact(to contact, host string, f *pflag.FlagSet) (string, error) {
	var door admin.Door
	if err := get(to.patience, to.admin, to.address, admin.JoinPath, &door); err != nil {
		return "", explainContact(err, "set "+EnvAdminToken+" to the cluster's")
	}
	card, _ := datadir.ReadCard(s.Data) // recallShape reports a failure
	_, basePort, _ := net.SplitHostPort(door.Control)
	switch {
	// It awaits a founding, which is of use only to a machine that has been restored with no list of machines.
	case door.Cluster == "" && (card.Origin.Cluster == "" || len(s.cached.List.Machines) > 0):
		return "", fmt.Errorf("%w: it has been restored in place, and awaits `mayfly init`", errNoContact)
	case door.Cluster == "":
	case card.Cluster != "" && card.Cluster != door.Cluster:
		return "", fmt.Errorf("that is cluster %s, and %s belongs to cluster %s: a machine joins with an empty data folder", door.Cluster, s.Data, card.Cluster)
	case s.ClusterID != "" && s.ClusterID != door.Cluster:
		return "", fmt.Errorf("that is cluster %s, and --cluster-id is %s", door.Cluster, s.ClusterID)
	case f.Changed("base-port") && strconv.Itoa(s.BasePort) != basePort:
		return "", fmt.Errorf("every machine needs the same --base-port, and the cluster's is %s", basePort)
	}
	var w welcome
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := get(to.patience, to.control, door.Control, welcomePath, &w); err != nil {
			return "", explainContact(err, "give --secret-file a copy of the cluster's secret")
		}
		if w.List.Cluster != "" || len(s.cached.List.Machines) > 0 {
			break
		}
		if w = (welcome{}); time.Since(began) > to.patience {
			return "", errors.New("that cluster is starting, and its catalog has yet to list its machines: try again")
		}
	}
	if f.Changed("tls") && !s.TLS && strings.Join(w.Settings["tls"], "") == "true" {
		return "", errors.New("the cluster has TLS, so every machine needs --tls")
	}
	if host == "" {
		var err error
		if host, err = to.ownName(door.Control, w.List, card.LastInstance == ""); err != nil {
			return "", fmt.Errorf("%w: say with --machine how the others reach this one", err)
		}
	}
	if host != s.cached.Self.Host && topology.CheckHost(host) == nil {
		if err := to.checkNewName(host, basePort); err != nil {
			return "", fmt.Errorf("--machine %s: %w", host, err)
		}
	}
	if c := &s.cached; c.List.Cluster != w.List.Cluster || w.List.Version().After(c.List.Version()) {
		c.List = w.List
	}
	s.cached.Settings, s.cached.Contact = w.Settings, s.Join
	return host, nil
}

// askSeeds puts the settings of a seed with a cluster file into s.cached, if the contact has left or is dead, and reports whether it has.
func (s *Settings) askSeeds(to contact) bool {
	c := &s.cached
	host, _, _ := net.SplitHostPort(to.address)
	if m, listed := c.List.Machine(host); listed && !m.Dead && !m.Gone {
		return false
	}
	seeds := slices.DeleteFunc(slices.Clone(c.List.Machines), func(m members.Machine) bool { return !c.List.IsSeed(m) })
	answers := make([]welcome, len(seeds))
	var calls sync.WaitGroup
	for i, m := range seeds {
		calls.Go(func() { // one that is down must not hold up the restart
			get(max(time.Second/5, s.joinPatience), to.control, net.JoinHostPort(m.Host, strings.Join(c.Settings["base-port"], "")), welcomePath, &answers[i])
		})
	}
	calls.Wait()
	for _, w := range answers {
		if w.FromFile && w.List.Cluster == c.List.Cluster {
			c.Settings = w.Settings
			return true
		}
	}
	return false
}

// checkNewName refuses a name that leads nowhere, or to a machine that runs. This one does not listen yet.
func (c contact) checkNewName(host, basePort string) error {
	err := get(c.patience/6, c.control, net.JoinHostPort(host, basePort), welcomePath, new(welcome))
	if err == nil {
		return errors.New("a machine of that name is running")
	}
	if unknown, ok := errors.AsType[*net.DNSError](err); ok && unknown.IsNotFound {
		return unknown
	}
	return nil
}

func get(patience time.Duration, s auth.Security, address, path string, answer any) error {
	client, err := httpjson.NewFleetClient(s)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return client.Whoever().Wary().Get(ctx, address, path, answer)
}

func explainContact(err error, ifUnauthorized string) error {
	problem, refused := errors.AsType[*httpjson.Problem](err)
	mismatch, differs := errors.AsType[*protocol.MismatchError](err)
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case differs && mismatch.Theirs == 0, errors.Is(err, httpjson.ErrUnreadable):
		return fmt.Errorf("%w. Or it is no admin port, or it needs --tls", err)
	case refused && problem.Status == http.StatusUnauthorized:
		return fmt.Errorf("%w: %s", err, ifUnauthorized)
	case unverified:
		return fmt.Errorf("%w: see that --secret-file is the cluster's, or give --ca the authority of its --tls-cert", err)
	case errors.Is(err, http.ErrSchemeMismatch):
		return fmt.Errorf("%w: the cluster runs without --tls", err)
	case refused && problem.Status == http.StatusServiceUnavailable, errors.As(err, new(net.Error)), errors.Is(err, codec.ErrDamaged):
		return fmt.Errorf("%w: %w", errNoContact, err)
	}
	return err
}
