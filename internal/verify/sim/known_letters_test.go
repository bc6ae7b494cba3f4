package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// As TestAFloodOfRechecksHoldsUpNoCustomer, but the customer's message has the scope and name of the flood's last.
func TestAFloodOfRechecksHoldsUpNoCustomerOfItsOwnScope(t *testing.T) {
	const flood = 2000
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		end, sweep := d.silence(to), from.post("")
		for i := range flood {
			sweep.Body = append(sweep.Body, "later"+sendTo(to, fmt.Sprintf("%04d", i))[len("send"):]...)
		}
		d.start(sweep)
		d.demand("all is sent", time.Second, func() bool { return len(from.latest().outbox) == flood })
		customer := d.start(from.post(sendTo(to, fmt.Sprint(flood-1))))
		d.runFor(50*ms, nil)
		end()
		d.demand("the customer is answered", recovery, allAnswered(customer))
		var err error
		if left := len(from.latest().outbox); left < flood/2 {
			err = fmt.Errorf("a customer has waited until only %d messages of %d are left", left, flood)
		}
		knownissue.Expect(t, "CE4", "a customer has waited", err)
	})
}

// What is left of CE2: the two routes share their workers.
func TestAMessageForTheSameWorkerIsNotBlamedForQuickDeaths(t *testing.T) {
	withCorrespondentsIn(t, 2, func(d idleGroups, from, to *route) {
		deafen := d.deafen(from)
		d.start(from.post(sendTo(to, "a")))
		d.runFor(40*time.Second, deafen)
		for range 4 {
			from.leader.kill()
			d.runFor(1500*ms, deafen)
		}
		clear(d.stalled)
		var err error
		if !d.runFor(recovery, func() bool { return len(from.latest().outbox) == 0 }) {
			err = errors.New("the message is put off")
		}
		knownissue.Expect(t, "CE2", "put off", err)
		d.runFor(time.Minute, nil)
	})
}
