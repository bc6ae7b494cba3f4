package e2e

import (
	"flag"
	"strings"
	"testing"
)

// Many tests aim a fault at one route's workers or shards, which no other route may then share.
var nodesPerWorker = flag.String("nodes-per-worker", "1", "of each new cluster whose test does not choose")

// packing returns the --nodes-per-worker of a new cluster whose test does not choose one.
func packing(t *testing.T) string {
	if strings.HasPrefix(t.Name(), "TestOnSharedWorkers/") {
		return "auto"
	}
	return *nodesPerWorker
}

// The main accidents happen again to routes that share their workers and their shards, as they do by default.
// A test of one route would show nothing new here.
func TestOnSharedWorkers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"a zombie leader":               TestAPausedLeaderIsReplacedAndWakesFenced,
		"a power cut":                   TestEveryAcknowledgedWriteSurvivesKillingEverything,
		"lost disks":                    TestLostShardsRefill,
		"a damaged disk":                TestADamagedShardRefills,
		"a database goes back":          TestADatabaseThatIsRestoredUnderItsWorkersUndoesNoBooking,
		"a loss is accepted and undone": TestALossIsAcceptedAndUndoneOnPostgreSQL,
		"a restore of five machines":    TestTheRunbookOnFiveMachines,
		"a restore in place":            TestAFoundingAfterARestoreOutlastsCrashes,
		"an upgrade of the workers":     TestWorkersAreUpgradedByRecycling,
		"an upgrade of the machine":     TestUpgradeAndRollbackUnderLoad,
	} {
		t.Run(name, test)
	}
}
