package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A state machine learns of an outage only from a timer that is late.
func TestNoTimerIsStampedWhileItsGroupCannotCommit(t *testing.T) {
	withSleepers(t, 1, func(p *plan) { p.errands, p.storeDelay = true, delay.Latency{P50: ms, P99: 2 * ms} }, func(d dormitory) {
		d.askNow(d.setTimer(800*ms), 0)
		for _, s := range d.shards {
			s.hung = d.now + 1500*ms
		}
		resumes := genesis + (d.now + 1500*ms).Milliseconds()
		write := &operation{route: d.r}
		write.Verb, write.Scope, write.ID, write.Body = mail.Write, errandScope, d.r.nextKey(), fmt.Appendln(nil, "fill", 1, 2)
		d.begin(write, d.gateways[0], func() {})
		d.demand("the timer fires", 5*time.Second, d.timerHasFired)
		for _, e := range d.r.log {
			if e.after.fired != nil && e.after.at < resumes {
				t.Fatalf("a timer has fired %d ms before its group could commit again", resumes-e.after.at)
			}
		}
	})
}
