package journeys

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
)

// -large searches thirty times as many worlds, and is off because that takes minutes. Use it after any
// change to the protocol. journal/decisions/journeys.md has what it found.
var large = flag.Bool("large", false, "search the large plans too")

var (
	plain    = plan{legs: 3, strays: 1, asks: 1}
	retiring = plan{legs: 3, retires: 2, asks: 1}
	deleting = plan{legs: 3, deletes: 1, strays: 1}
	losing   = plan{legs: 2, losses: 1, strays: 1, lagging: true}
	restore  = plan{legs: 2, restores: 1}

	changing   = plan{legs: 3, sold: true, strays: 1, asks: 1}
	lostChange = plan{legs: 3, sold: true, losses: 1}
	cancelling = plan{legs: 2, cancels: 1, retires: 1}
)

func TestEveryWorldKeepsThePromises(t *testing.T) {
	for _, c := range []struct {
		name  string
		large bool
		plan
	}{
		{"plain", true, plain},
		{"changing", false, changing},
		{"retiring", true, retiring},
		{"deleting", false, deleting},
		{"cancelling", false, cancelling},
		{"cancelling_in_a_change", false, plan{legs: 3, sold: true, cancels: 1, retires: 1}},
		{"loss", true, losing},
		{"restore", false, restore},
		{"loss_in_a_change", true, lostChange},
		{"restore_in_a_change", true, plan{legs: 3, sold: true, restores: 1}},
		{"loss_and_retiring", true, plan{legs: 2, losses: 1, retires: 1}},
		{"loss_and_deleting", true, plan{legs: 2, losses: 1, deletes: 1}},
		{"loss_and_cancelling", true, plan{legs: 2, losses: 1, cancels: 1}},
		{"revert", true, plan{legs: 2, losses: 1, reverts: 1}},
		{"two_losses_after_a_sale", false, plan{legs: 2, sold: true, losses: 2}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.large && !*large {
				t.Skip("it needs -large")
			}
			worlds, broken, story := search(c.plan)
			if t.Log(worlds, "worlds", slices.Sorted(maps.Keys(reached))); broken != "" {
				t.Errorf("%s:\n%s", broken, strings.Join(story, "\n"))
			}
		})
	}
}

func TestEveryPlantedFaultIsFound(t *testing.T) {
	for _, c := range []struct {
		name  string
		fault fault
		plan  plan
	}{
		{"no receipts", noReceipts, plain},
		{"messages out of order", outOfOrder, plain},
		{"the answer does not wait for the legs", answersBeforeLegs, plain},
		{"the answer does not wait until the replies are logged", answersOnceHeard, plain},
		{"one vote is enough", oneVoteIsEnough, plain},
		{"a sale does not wait for the votes", sellsWithoutVotes, plain},
		{"the home gives up on the votes", homeGivesUpOnVotes, plain},
		{"a leg expires by its own clock", legExpiresByItself, plain},
		{"a change ignores a refund", changeIgnoresRefund, plain},
		{"a sailing is retired with messages", retiresWithMessages, retiring},
		{"a route is addressed by name", addressedByName, deleting},
		{"the home knows an asker by name", askIgnoresRoute, deleting},
		{"a leg has no timer", legHasNoTimer, deleting},
		{"messages cross eras", noEras, losing},
		{"the home does not recheck", homeDoesNotRecheck, restore},
		{"legs do not recheck", legsDoNotRecheck, restore},
		{"the home ignores a leg that is ahead", ignoresLegsAhead, restore},
		{"expiry frees a sold leg", dropFreesSold, restore},
		{"a sold orphan is freed", orphanIsFreed, restore},
		{"a lost seat is taken back blindly", retakesBlindly, restore},
		{"a kept leg keeps all that it had", keptLegStaysWhole, changing},
		{"a kept leg gives up all that it had", shrinkingFreesAll, changing},
		{"a home that is behind takes a kept leg back unheard", noTurns, lostChange},
		{"a forgotten change keeps its leg", forgottenChangeKeepsLeg, lostChange},
		{"a cancelled leg is written", cancelledLegMoves, cancelling},
		{"a cancellation tells no home", cancellationIsUntold, cancelling},
		{"a cancelled sailing is retired before it has told", retiresBeforeTelling, cancelling},
		{"a late reply undoes word of a cancellation", lateReplyCounts, plan{legs: 2, cancels: 1}},
		{"a cancellation is answered before its homes know", cancellationIsAnsweredAtOnce, cancelling},
		{"a sale goes ahead of the timer for a cancellation", saleIgnoresWord, cancelling},
		{"a change outlives the leg that it keeps", changeOutlivesKeptLeg, plan{legs: 3, sold: true, cancels: 1}},
		{"what a reply changes is not fed", repliesAreNotFed, changing},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.plan.fault = c.fault
			_, broken, story := search(c.plan)
			if t.Logf("%s, in %d steps", broken, len(story)); broken == "" {
				t.Error("it was not found")
			}
		})
	}
}
