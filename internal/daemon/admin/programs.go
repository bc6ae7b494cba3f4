package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform"
)

// programs are those from which the launchers would start the next workers.
type programs []platform.Program

func (s *Server) askPrograms(ctx context.Context, roll *rollcall.Roll, ask func(*platform.Client, context.Context) (platform.Program, error)) (all programs, complete bool) {
	var launchers []peer
	for _, l := range s.Topology().Servers[topology.Launcher] {
		if !l.Draining && !l.Gone() {
			launchers = append(launchers, peer{l.ID(), l.Address})
		}
	}
	replies, silent := askAll(ctx, roll, launchers, func(ctx context.Context, addr string) (platform.Program, error) {
		return ask(platform.At(s.Control, addr), ctx)
	})
	for _, r := range replies {
		all = append(all, r.value)
	}
	return all, len(silent) == 0
}

// limit lowers a version to one that every program is known to have, or that the machine is at already.
func (all programs) limit(version uint32, d catalog.Deployment) uint32 {
	for _, p := range all {
		version = min(version, max(p.Release(d.Name).Newest, d.Version))
	}
	return version
}

// mayRun reports whether some program has a machine's version, or is only slow to say so again. Functions do not say,
// and the silence of every launcher is for another check.
func (all programs) mayRun(d catalog.Deployment) bool {
	return len(all) == 0 || slices.ContainsFunc(all, func(p platform.Program) bool {
		r := p.Release(d.Name)
		return p.Pending && !p.Replaced || r.Oldest <= d.Version && d.Version <= r.Newest
	})
}

// checkPrograms returns an error if some route could not be woken.
func (s *Server) checkPrograms(ctx context.Context, all programs) error {
	deployments, err := s.Catalog().Deployments(ctx)
	if err != nil {
		return errNoList
	}
	for _, d := range slices.DeleteFunc(deployments, all.mayRun) {
		for e := range s.Catalog().Listed().All() {
			if e.Machine == d.Name && e.Stage == catalog.Live {
				return fmt.Errorf("no launcher's worker program is known to have version %d of the state machine %q, so its routes cannot be woken", d.Version, d.Name)
			}
		}
	}
	return nil
}
