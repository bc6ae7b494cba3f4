package natsbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/mailbox"
)

// Faults make the mail as bad as a cloud queue's, or worse. Each is drawn for
// every letter, independently.
type Faults struct {
	// Latency is added at the listener, so a letter under way outlives its
	// sender, as it would in a queue.
	Latency delay.Latency `json:"latency,omitzero"`

	Loss        float64 `json:"loss,omitempty"`        // share of letters dropped
	Duplication float64 `json:"duplication,omitempty"` // share sent twice
	// HoldBack is the share of letters, and of duplicates, that their sender
	// keeps for a random time of up to HoldFor (3 s if zero). They go to whoever
	// listens by then, which may be a later incarnation.
	HoldBack float64       `json:"hold_back,omitempty"`
	HoldFor  time.Duration `json:"hold_for,omitempty"`
}

func (f Faults) check() error {
	for _, share := range []float64{f.Loss, f.Duplication, f.HoldBack} {
		if !(0 <= share && share <= 1) {
			return fmt.Errorf("natsbox: a share of faulty letters is %v, not between 0 and 1", share)
		}
	}
	if f.HoldFor < 0 {
		return fmt.Errorf("natsbox: letters cannot be held for %v", f.HoldFor)
	}
	return nil
}

// send hands the letter to post: now or later, and up to twice.
func (f *Faults) send(to mailbox.Address, letter []byte, post func(mailbox.Address, []byte)) {
	if chance(f.Loss) {
		return
	}
	copies := 1
	if chance(f.Duplication) {
		copies = 2
	}
	for range copies {
		if !chance(f.HoldBack) {
			post(to, letter)
			continue
		}
		longest := f.HoldFor
		if longest == 0 {
			longest = 3 * time.Second
		}
		kept := bytes.Clone(letter)
		time.AfterFunc(rand.N(longest), func() { post(to, kept) })
	}
}

// delayed returns deliver with the latency added.
func (f *Faults) delayed(deliver func([]byte)) func([]byte) {
	if f.Latency == (delay.Latency{}) {
		return deliver
	}
	return func(letter []byte) {
		time.AfterFunc(f.Latency.Draw(dice), func() { deliver(letter) })
	}
}

func chance(share float64) bool { return share > 0 && rand.Float64() < share }

// dice is safe for concurrent use, because its source is.
var dice = rand.New(runtimeSource{})

type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }
