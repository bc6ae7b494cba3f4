package guards

import "slices"

var guards = slices.Concat(
	feedGuards,
	adminGuards, seriesGuards,
	catalogGuards,
	checksumGuards,
	clockGuards,
	clusterGuards, machineGuards,
	groupClientGuards,
	deleterGuards,
	diskstoreGuards,
	healingGuards, keeperGuards, crewGuards, moveGuards,
	nodeGuards, raftGuards,
	progressGuards, stepGuards,
	circleGuards,
	provisionGuards,
	readGuards,
	rejoinGuards,
	restoreGuards,
	shardGuards,
	sleepGuards,
	stateGuards,
	storeGuards, outsideGuards,
	streamGuards,
	timedGuards,
	tokenGuards,
	ledgerGuards,
	journeyGuards,
	trustGuards,
	walGuards,
)
