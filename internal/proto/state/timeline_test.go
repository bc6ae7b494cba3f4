package state

import (
	"math/rand/v2"
	"testing"
)

// The clock runs, and leaps either way, and only some entries are stamped.
func TestNoLeapEndsADeadlineOrBringsOneBack(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			line      Timeline
			at, clock int64
			due       [3000]bool
		)
		for range 100 {
			var b Batch
			ran := random.IntN(2) == 0
			if ran {
				clock += random.Int64N(40)
			} else {
				b.ClockLeap = ClockLeap{From: clock, To: max(clock+random.Int64N(90)-30, at)}
			}
			before, from := line, clock
			if line = line.After(b, at); !ran {
				clock = b.ClockLeap.To
			}
			if random.IntN(3) == 0 {
				at = clock
			}
			for d := range int64(len(due)) {
				if !ran && clock > from && before.Deadline(d) > from && line.Deadline(d) <= clock {
					t.Fatalf("seed %d: %v ends the deadline %d", seed, b.ClockLeap, d)
				}
				if due[d] && line.Deadline(d) > at {
					t.Fatalf("seed %d: %v brings the deadline %d back", seed, b.ClockLeap, d)
				}
				due[d] = line.Deadline(d) <= at
			}
		}
		if left := line.After(Batch{}, 2*clock).Leaps; len(left) > 0 {
			t.Fatalf("seed %d: %v are kept for good", seed, left)
		}
	}
}

func TestALeapIsUndoneOnlyAsFarAsNoStampHasFollowedIt(t *testing.T) {
	leapt := Timeline{}.After(Batch{ClockLeap: ClockLeap{From: 100, To: 900}}, 50)
	for at, want := range map[int64]int64{50: 130, 400: 430} {
		line := leapt.After(Batch{ClockLeap: ClockLeap{From: 1000, To: 200}}, at)
		if got := line.Deadline(130); got != want {
			t.Errorf("after a stamp of %d, the deadline falls due at %d, not %d", at, got, want)
		}
	}
}

// Bug K102. Leases begin before, between and after the leaps.
func TestALeaseLastsForItsLengthInConfirmedTime(t *testing.T) {
	type lease struct{ since, deadline, ends int64 }
	for seed := range uint64(400) {
		random, back := rand.New(rand.NewPCG(seed, 0)), int64(seed%2)*30
		var (
			line           Timeline
			at, clock, ran int64
			leases         []lease
			ended          = map[lease]bool{}
		)
		for range 200 {
			switch step := 1 + random.Int64N(90); random.IntN(3) {
			case 0:
				clock, ran = clock+step, ran+step
			case 1:
				l := ClockLeap{From: clock, To: max(clock+step-back, at), Until: line.Awaited}
				line, clock = line.After(Batch{ClockLeap: l}, at), l.To
			default:
				at = clock
				leases, line.Awaited = append(leases, lease{at, at + 5*step, ran + 5*step}), max(line.Awaited, at+5*step)
				for _, l := range leases {
					due := line.DeadlineSince(l.since, l.deadline) <= at
					if due && ran < l.ends || !due && (ended[l] || back == 0 && ran >= l.ends) {
						t.Fatalf("seed %d: after %d ms, that %+v is due is %v", seed, ran, l, due)
					}
					ended[l] = due
				}
			}
		}
	}
}
