package admin

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
)

// avoided returns the parts that any keeper avoids, once each and under their process IDs.
func (s *Server) avoided(summaries []reply[keeper.Summary]) (parts []keeper.Avoided) {
	mailboxes := s.Topology().Servers[topology.Mailbox]
	seen := map[keeper.Avoided]bool{}
	for _, r := range summaries {
		for _, a := range r.value.Avoided {
			if shard, err := strconv.Atoi(a.Part); err == nil && a.Kind == keeper.AvoidedShard {
				a.Part = topology.ID(topology.Store, shard)
			}
			// An outside server has no ID.
			if i := slices.IndexFunc(mailboxes, func(m topology.Server) bool { return m.Address == a.Part }); i >= 0 {
				a.Part = mailboxes[i].ID()
			}
			if !seen[a] {
				seen[a] = true
				parts = append(parts, a)
			}
		}
	}
	return parts
}

// avoidedLines returns a line for each kind of part that is avoided.
func avoidedLines(parts []keeper.Avoided) (lines []string) {
	const most = 10
	for _, kind := range []struct{ name, says string }{
		{keeper.AvoidedHost, "machines that have failed or slowed their workers, and get no new ones: "},
		{keeper.AvoidedWorker, "slow workers, which lead nothing and are being replaced: "},
		{keeper.AvoidedShard, "slow shards, which their routes do not wait for: "},
		{keeper.AvoidedMailbox, "slow mailbox servers, whose mail goes by others: "},
	} {
		var names []string
		for _, a := range parts {
			if a.Kind == kind.name {
				names = append(names, a.Part)
			}
		}
		if len(names) > most {
			names = append(slices.Clip(names[:most]), "and "+strconv.Itoa(len(names)-most)+" more")
		}
		if len(names) > 0 {
			lines = append(lines, kind.says+strings.Join(names, ", "))
		}
	}
	return lines
}
