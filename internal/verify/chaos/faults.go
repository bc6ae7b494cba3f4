package chaos

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

// A fault is a script of harm and measurements.
type fault struct {
	name  string
	sets  string // the sets that it is in, besides "all"
	about string
	run   func(*trial)
}

// The set "safety" attacks the promises, "operator" is the part of it that people do,
// "slow" the part that is slow and not dead, "machines" the part that takes many, "moves" the part in which records change shards,
// "sleep" the part in which routes do, and "goals" measures what recycling costs.
var faults = append([]fault{
	{"kill-workers", "safety", "SIGKILL a tenth of the workers, three times", killWorkers},
	{"kill-leaders", "safety goals", "SIGKILL the leaders of some routes", killLeaders},
	{"kill-majorities", "safety", "SIGKILL a majority of the nodes of some routes", killMajorities},
	{"kill-all-workers", "safety goals", "SIGKILL every worker", killAllWorkers},
	{"pause-workers", "safety", "SIGSTOP a tenth of the workers, and wake them as zombies", pauseWorkers},
	{"pause-leaders", "safety goals", "SIGSTOP the leaders of some routes, and wake them as zombies", pauseLeaders},
	{"stale-leaders", "safety", "deposed leaders wake with no news of it, and are the only ones left to ask for reads", staleLeaders},
	{"pause-majorities", "safety", "SIGSTOP a majority of the nodes of some routes, and wake them as zombies", pauseMajorities},
	{"storm", "safety goals", "SIGKILL 30% of the workers together", storm},
	{"rationed-storm", "safety goals", "the storm, while starts are rationed to 10% of the fleet and then 1% a second", rationedStorm},
	{"duplicates", "safety", "kill workers while launchers start everything twice and report no exits", duplicates},
	{"timeouts", "safety", "workers meet their hard timeout with no handover", timeouts},
	{"retirements", "safety goals", "workers live briefly, and hand over as planned", retirements},

	{"kill-shard", "safety", "one store shard is dead", outage(admin.KindStore, 1, (*trial).down)},
	{"pause-shard", "safety goals", "one store shard hangs", pauseShard},
	{"kill-store", "safety", "every store shard is dead", outage(admin.KindStore, every, (*trial).down)},
	{"pause-store", "safety", "every store shard hangs", outage(admin.KindStore, every, (*trial).pause)},
	{"full-disk", "safety", "no store shard can write to a file (RLIMIT_FSIZE)", fullDisk},
	{"wipe-shards", "safety", "as many shards as may be lost come back empty, while zombies sleep", wipeShards},
	{"roll-back-shards", "safety", "as many shards as may be lost come back with an older disk, while zombies sleep", rollBackShards},
	{"damage-shard", "safety", "one shard comes back with damaged bytes, and is then emptied", damageShard},
	{"flip-bit", "safety", "one bit of one shard's files is flipped, and nobody comes to help", flipBit},
	{"crash-database", "safety", "the command of --crash-database", crashDatabase},

	{"kill-mailbox", "safety", "one mailbox server is dead", outage(admin.KindMailbox, 1, (*trial).down)},
	{"pause-mailbox", "safety", "one mailbox server hangs", outage(admin.KindMailbox, 1, (*trial).pause)},
	{"kill-mailboxes", "safety", "every mailbox server is dead", outage(admin.KindMailbox, every, (*trial).down)},
	{"bad-mail", "safety", "letters are late, lost, repeated and held for later incarnations, while workers are killed", badMail},
	{"kill-gateways", "safety", "every gateway is dead", outage(admin.KindGateway, every, (*trial).down)},
	{"pause-gateway", "safety", "one gateway hangs", outage(admin.KindGateway, 1, (*trial).pause)},
	{"kill-keepers", "safety", "every keeper is dead, and workers die meanwhile", unstaffed(admin.KindKeeper, (*trial).down)},
	{"pause-keepers", "safety", "every keeper hangs, and workers die meanwhile", unstaffed(admin.KindKeeper, (*trial).pause)},
	{"kill-launchers", "safety", "every launcher is dead", outage(admin.KindLauncher, every, (*trial).down)},
	{"pause-launchers", "safety", "every launcher hangs, and workers die meanwhile", unstaffed(admin.KindLauncher, (*trial).pause)},
	{"kill-everything", "safety", "kill -9 of every process, and up again", killEverything},
	{"wrong-worker", "safety", "up is started with another application's worker program", wrongWorker},
	{"changed-worker", "safety", "up is started with a ledger that would give logged commands other answers", changedWorker},
	{"mayhem", "safety", "kills and pauses of workers and servers, overlapping at random", mayhem},

	{"swap-shards", "safety operator", "two shards' folders are swapped across a restart, and then put back", swapShards},
	{"unmount-shards", "safety operator", "most shards' volumes are missing across a restart, and then put back", unmountShards},
	{"stale-volumes", "safety operator", "every shard comes back with an older disk, and then with the right one", staleVolumes},
	{"accepted-loss", "safety operator", "most of some routes' disks are wiped, and the loss is accepted while the keepers die", loseMajorities},
	{"mistaken-loss", "safety operator", "the loss of unmounted volumes is accepted, they return one by one, and the routes go back to them", acceptByMistake},
	{"run-a-copy", "safety operator", "a copy of the data folder runs beside the cluster, on the same mailbox servers", runACopy},
	{"back-up", "safety operator", "a backup is taken under load, and restored beside the cluster likewise", backUp},

	{"backstop", "goals", "leaders hang while there is no traffic and no keeper", backstop},
	{"calm", "goals", "no fault, and no random kills", calm},
	{"idle", "goals", "no fault, and no traffic", idle},
}, slices.Concat(slowFaults(), machineFaults(), moveFaults(), sleepFaults())...)

// Catalog describes the faults and their sets, one a line.
func Catalog() string {
	var b strings.Builder
	for _, f := range faults {
		fmt.Fprintf(&b, "  %-18s %-15s %s\n", f.name, f.sets, f.about)
	}
	return b.String()
}

// CheckFaults returns an error if a name is neither a fault nor a set.
func CheckFaults(names []string) error {
	_, err := choose(names)
	return err
}

func choose(names []string) (chosen []fault, err error) {
	for _, name := range names {
		before := len(chosen)
		for _, f := range faults {
			if name == "all" || name == f.name || slices.Contains(strings.Fields(f.sets), name) {
				chosen = append(chosen, f)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("no fault or set is called %q", name)
		}
	}
	return chosen, nil
}
