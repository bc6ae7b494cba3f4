package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// A teller calls examples/bank. Each route has one account.
type teller struct {
	cluster
	api *mayfly.Client
}

func startBank(t *testing.T, flags ...string) teller {
	c := start(t, append([]string{"--worker", program("bank")}, flags...)...)
	return teller{c, c.library()}
}

func (b teller) order(route, id, format string, args ...any) mayfly.Result {
	b.t.Helper()
	r, err := b.api.Write(deadline(b.t), route, "ada", id, fmt.Appendf(nil, format, args...))
	if err != nil || string(r.Answer) != "done" {
		b.t.Errorf("%s on %s: %q, %v", fmt.Sprintf(format, args...), route, r.Answer, err)
	}
	return r
}

func (b teller) balance(route string) int {
	b.t.Helper()
	return must(strconv.Atoi(string(must(b.api.Read(deadline(b.t), route, "ada", nil)).Answer)))
}

func (b teller) awaitBalance(route string, want int) {
	b.t.Helper()
	eventually(b.t, fmt.Sprint(route, " has ", want), func() bool { return b.balance(route) == want })
}

func TestPaymentsBetweenRoutesSurviveKilledWorkers(t *testing.T) {
	t.Parallel()
	const routes, opening = 4, 1_000_000
	b := startBank(t, "--routes", fmt.Sprint(routes), "--nodes-per-worker", "2", "--replicas", "3")
	name := func(i int) string { return fmt.Sprint("route-", i+1) }
	var (
		mu      sync.Mutex
		moved   [routes]int
		retries []func()
		payers  sync.WaitGroup
	)
	for i := range routes {
		b.order(name(i), "", "deposit %d", opening)
	}
	ctx, stop := context.WithCancel(t.Context())
	for payer := range 8 {
		payers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				from, id, amount := rand.IntN(routes), fmt.Sprint(payer, "-", n), 1+rand.IntN(9)
				to := (from + 1 + rand.IntN(routes-1)) % routes
				pay := func() mayfly.Result { return b.order(name(from), id, "pay %d %s ada", amount, name(to)) }
				first := pay()
				if len(first.Replies) != 1 || first.Replies[0].Err != nil || first.Replies[0].From.Group != name(to) {
					t.Errorf("a payment to %s has the replies %+v", name(to), first.Replies)
					return
				}
				mu.Lock()
				moved[from], moved[to] = moved[from]-amount, moved[to]+amount
				retries = append(retries, func() {
					if again := pay(); !reflect.DeepEqual(again, first) {
						t.Errorf("%+v became %+v", first, again)
					}
				})
				mu.Unlock()
			}
		})
	}
	paid := func() int { mu.Lock(); defer mu.Unlock(); return len(retries) }
	for range 4 {
		before := paid()
		eventually(t, "payments go on", func() bool { return paid() >= before+50 })
		b.killWorkers()
	}
	stop()
	payers.Wait()
	for _, retry := range slices.Concat(retries[:10], retries[len(retries)-20:]) {
		retry()
	}
	for i := range routes {
		if got := b.balance(name(i)); got != opening+moved[i] {
			t.Errorf("%s has %d, want %d", name(i), got, opening+moved[i])
		}
	}

	t.Log("a payment to a route that has been deleted comes back")
	succeeds(t, "is deleted", "delete", "route-4", "--yes", "--admin", b.Admin)
	if r := b.order("route-1", "", "pay 5 route-4 ada"); len(r.Replies) != 1 || !errors.Is(r.Replies[0].Err, mayfly.ErrGone) {
		t.Errorf("the replies are %+v", r.Replies)
	}
	if got := b.balance("route-1"); got != opening+moved[0] {
		t.Errorf("the payer has %d, want %d", got, opening+moved[0])
	}
}

func TestAnAcceptedLossWakesItsPeersAndDeliversWhatIsOverdue(t *testing.T) {
	t.Parallel()
	b := startBank(t, "--routes", "3", "--idle-after", "1s")
	b.order("route-1", "", "deposit 100")
	b.order("route-3", "", "deposit 100")
	b.order("route-1", "", "pay 10 route-2 ada")
	b.awaitSleep()
	b.order("route-3", "", "pay 20 route-2 ada")

	b.hideRecords("route-2")
	pay := func(key string) (int, string) {
		return b.request("POST", b.URL()+"/v1/routes/route-3/scopes/ada/commands", "pay 1 route-2 ada", "Idempotency-Key", key)
	}
	b.order("route-3", "", "deposit 0")
	if status, answer := pay("waits"); status != http.StatusGatewayTimeout {
		t.Fatalf("a payment to a route that is down got %d %s", status, answer)
	}
	if status, answer := pay("refused"); status != http.StatusTooManyRequests {
		t.Fatalf("the next got %d %s", status, answer)
	}
	eventually(t, "status and the metrics show the message", func() bool {
		status, _ := b.mayfly("status")
		_, metrics := b.request("GET", b.AdminURL()+"/metrics", "")
		return strings.Contains(status, "route-3 is serving, but 1 of its messages are overdue (the oldest, to route-2,") &&
			strings.Contains(metrics, "\nmayfly_messages_overdue 1\n")
	})
	eventually(t, "only the route that owes nothing sleeps", func() bool { return b.route("route-1").Asleep && !b.route("route-3").Asleep })

	b.mustAcceptLoss("Everything is lost", "route-2")
	b.awaitBalance("route-2", 31) // with no call to either payer
	if status, answer := pay("waits"); status != http.StatusOK || b.balance("route-3") != 79 || b.balance("route-1") != 90 {
		t.Errorf("the retry got %d %s, and the payers have %d and %d", status, answer, b.balance("route-3"), b.balance("route-1"))
	}
	b.awaitSleep()
}

func TestARestoreBeginsAnEra(t *testing.T) {
	t.Parallel()
	b := startBank(t)
	b.order("route-1", "", "deposit 100")
	b.order("route-1", "", "pay 10 route-2 ada")
	backup, restored := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	succeeds(t, "", "backup", "--data", b.Dir, backup)
	check(t, b.Stop())
	succeeds(t, "", "restore", backup, "--data", restored)
	c := beginIn(t, restored, spawn.Options{Flags: []string{"--worker", program("bank"), "--routes", "0", "--random-kills", "0"}})
	check(t, c.WaitReady(deadline(t)))
	b = teller{c, c.library()}
	eventually(t, "both routes have compared their books", func() bool {
		one, two := b.route("route-1").Messages, b.route("route-2").Messages
		return one != nil && two != nil && one.Era != 0 && *one == admin.Messages{Era: two.Era}
	})
	var messages int
	for d, err := range b.api.History(deadline(t), "route-2", 1) {
		if check(t, err); d.From.Group == "route-1" {
			messages++
		}
	}
	if b.order("route-1", "", "pay 5 route-2 ada"); messages != 2 || b.balance("route-1") != 85 || b.balance("route-2") != 15 {
		t.Errorf("after %d messages the routes have %d and %d", messages, b.balance("route-1"), b.balance("route-2"))
	}
}
