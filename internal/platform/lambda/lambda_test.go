package lambda_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-lambda-go/lambdacontext"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/mailbox/mailboxtest"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/remote"
)

// startOnFunctions starts a cluster of one route, whose functions keep their records in DynamoDB.
func startOnFunctions(t *testing.T, timeout time.Duration) (context.Context, *spawn.Cluster, *client.Client, *awstest.Lambda) {
	_, store := awstest.StartStorage(t).NewStore(t)
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the cluster and its functions said:\n%s", text[max(0, len(text)-16<<10):])
		}
		log.Close()
	})
	functions := awstest.StartLambda(t, awstest.Function{
		Name: "ferry", Program: filepath.Join(dir, "mayfly-lambda"), Timeout: timeout, Concurrency: 30,
		Env: []string{lambda.EnvStore + "=" + store}, Log: log,
	})
	program, err := spawn.Build(t.Context(), dir, "github.com/ferrybook/mayfly/cmd/mayfly-lambda")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	cluster, err := spawn.Start(ctx, spawn.Options{
		Program: program, Dir: filepath.Join(dir, "data"), Log: log,
		Flags: []string{"--routes=1", "--shards=5", "--lambda=ferry", "--store", store, "--store-latency=0,0"},
		Env:   []string{"AWS_ENDPOINT_URL_LAMBDA=" + functions.Endpoint},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Stop() })
	gateway, err := client.New(client.Config{Gateways: []string{cluster.URL()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { gateway.Close() })
	return ctx, cluster, gateway, functions
}

func TestRunningFunctionsTakeOnNewRoutes(t *testing.T) {
	ctx, cluster, gateway, functions := startOnFunctions(t, 15*time.Minute)
	admin, err := httpjson.NewClient(auth.Security{})
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	for _, route := range []string{"route-1", "second", "third", "fourth"} {
		if err := admin.Do(ctx, "PUT", cluster.Admin, "/v1/routes/"+route, nil, nil); err != nil {
			t.Fatal(err)
		}
		if _, err := gateway.Route(route).Sailing("dawn").Open(ctx, 10); err != nil {
			t.Fatal(err)
		}
	}
	var listed struct {
		Routes []struct{ Nodes []struct{ Worker string } }
	}
	for len(listed.Routes) < 4 || !reflect.DeepEqual(listed.Routes[0], listed.Routes[3]) {
		if err := admin.Get(ctx, cluster.Admin, "/v1/routes", &listed); err != nil {
			t.Fatalf("the routes run on %v: %v", listed, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if counts := functions.Counts(); counts.Cold+counts.Warm >= 15 {
		t.Errorf("the crew has been replaced: %+v", counts)
	}
}

// Ten functions run at a time: five for the route and five for the catalog.
func TestSeatsAreBookedAcrossFunctionTimeouts(t *testing.T) {
	const timeout, seats = 8 * time.Second, 5000
	ctx, _, gateway, functions := startOnFunctions(t, timeout)
	sailing := gateway.Route("route-1").Sailing("dawn")
	if _, err := sailing.Open(ctx, seats); err != nil {
		t.Fatal(err)
	}

	// Two rivals want each seat, until every worker has been replaced twice.
	var winners []client.Booking
	var longest time.Duration
	hold := func(seat int, customer string) (client.Booking, error) {
		return sailing.Hold(ctx, client.Hold{Seats: []int{seat}, Customer: customer}, client.WithKey(fmt.Sprint(customer, seat)))
	}
	for began := time.Now(); time.Since(began) < 2*timeout; time.Sleep(20 * time.Millisecond) {
		seat, asked := len(winners)+1, time.Now()
		var rivals sync.WaitGroup
		var held [2]client.Booking
		var errs [2]error
		for i, customer := range []string{"ann", "ben"} {
			rivals.Go(func() { held[i], errs[i] = hold(seat, customer) })
		}
		rivals.Wait()
		longest = max(longest, time.Since(asked))
		won := 0
		if errs[0] != nil {
			won = 1
		}
		if errs[won] != nil || !errors.Is(errs[1-won], client.Code("seat_taken")) {
			t.Fatalf("seat %d: the rivals were told %v and %v", seat, errs[0], errs[1])
		}
		if _, err := sailing.Sell(ctx, held[won].Name); err != nil {
			t.Fatal(err)
		}
		winners = append(winners, held[won])
	}

	want := strings.Repeat("S", len(winners)) + strings.Repeat(".", seats-len(winners))
	if m, err := sailing.Seats(ctx); err != nil || m.Map != want {
		t.Errorf("%d seats were sold, and %d are not free: %v", len(winners), seats-m.Free, err)
	}
	if again, err := hold(1, winners[0].Customer); err != nil || again.Index != winners[0].Index {
		t.Errorf("the first hold was answered with %+v, and its retry with %+v, %v", winners[0], again, err)
	}
	counts := functions.Counts()
	if counts.Cold+counts.Warm < 30 || counts.Warm == 0 {
		t.Error("too few invocations for what the test claims")
	}
	t.Logf("%d seats sold; the longest hold took %v; invocations: %+v", len(winners), longest, counts)
}

func TestHandlerStopsBeforeItsDeadlineAndLeavesNothingRunning(t *testing.T) {
	_, store := awstest.StartStorage(t).NewStore(t)
	t.Setenv(lambda.EnvStore, store)
	server, err := mailserver.Start(mailserver.Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	mailConfig := natsbox.Config{Servers: []natsbox.Server{{URL: server.Addr()}}}
	keeper, _ := natsbox.Dial(mailConfig)
	defer keeper.Close()

	route := group.Group{ID: 77, Name: "route-1", Number: 1, Shards: []int{0}, Crew: 1, Machine: ledger.Name, Version: 1}
	var life atomic.Int64
	var exited atomic.Bool
	keeper.Listen(route.Crew.Keeper(), func(letter []byte) {
		messages, _ := mail.Decode(letter)
		for _, m := range messages {
			switch m := m.(type) {
			case *mail.Report:
				life.Store(int64(m.Age + m.Life))
			case *mail.Exit:
				exited.Store(!m.Clean) // it still had its node
			}
		}
	})
	payload := invocation.Payload{Version: invocation.Version, Orders: invocation.Orders{
		Invocation: "first", Slot: route.Slot(1), Retention: time.Hour, Assignments: []invocation.Assignment{{Group: route, Incarnation: 4}},
	}}
	payload.Mail, _ = json.Marshal(mailConfig)
	payload.Store, _ = json.Marshal(remote.Config{Cluster: "ours"})
	payload.Table = stampTable(t, store, "ours")
	event, _ := json.Marshal(payload)

	// Every goroutine that the handler starts inherits the label.
	const timeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(lambdacontext.NewContext(t.Context(), &lambdacontext.LambdaContext{AwsRequestID: "request"}), timeout)
	defer cancel()
	pprof.Do(ctx, pprof.Labels("invocation", "first"), func(ctx context.Context) { err = lambda.Handler(ledger.Ledger{})(ctx, event) })
	if err != nil {
		t.Fatal(err)
	}
	var stacks bytes.Buffer
	defer func() {
		if t.Failed() {
			t.Log(&stacks)
		}
	}()
	mailboxtest.Until(t, "the invocation's goroutines have ended", func() bool {
		stacks.Reset()
		pprof.Lookup("goroutine").WriteTo(&stacks, 1)
		return !strings.Contains(stacks.String(), `"invocation":"first"`)
	})
	mailboxtest.Until(t, "the keeper hears of the exit", exited.Load)
	if told := time.Duration(life.Load()); told <= 0 || told >= timeout {
		t.Errorf("the worker expected to live for %v", told)
	}
}

// stampTable stamps a table as a cluster's shards would, and returns its boot.
func stampTable(t *testing.T, url, cluster string) store.Boot {
	table, err := dynamo.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	boot, err := stamp.Stamp{Cluster: cluster, Stores: 1}.Apply(t.Context(), table)
	if err != nil {
		t.Fatal(err)
	}
	return boot
}

// A copy of a cluster, on a restored table, invokes the function of the original.
func TestHandlerRefusesATableThatIsNotItsClusters(t *testing.T) {
	storage := awstest.StartStorage(t)
	_, original := storage.NewStore(t)
	_, restored := storage.NewStore(t)
	t.Setenv(lambda.EnvStore, original)
	originalBoot, restoredBoot := stampTable(t, original, "ours"), stampTable(t, restored, "ours")
	route := group.Group{ID: 77, Name: "route-1", Number: 1, Shards: []int{0}, Crew: 1}

	for want, invoker := range map[string]struct {
		cluster string
		table   store.Boot
	}{
		"not the one in the cluster's --store": {"ours", restoredBoot},
		"of cluster ours, and should be":       {"theirs", originalBoot},
	} {
		payload := invocation.Payload{Version: invocation.Version, Table: invoker.table, Orders: invocation.Orders{
			Slot: route.Slot(1), Assignments: []invocation.Assignment{{Group: route, Incarnation: 1}},
		}}
		payload.Mail, _ = json.Marshal(natsbox.Config{Servers: []natsbox.Server{{URL: "127.0.0.1:1"}}})
		payload.Store, _ = json.Marshal(remote.Config{Cluster: invoker.cluster})
		event, _ := json.Marshal(payload)
		ctx, cancel := context.WithTimeout(lambdacontext.NewContext(t.Context(), &lambdacontext.LambdaContext{}), 20*time.Second)
		err := lambda.Handler(ledger.Ledger{})(ctx, event)
		cancel()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestHandlerSaysWhatToDoWithAnEventThatIsMadeByHand(t *testing.T) {
	ctx, cancel := context.WithTimeout(lambdacontext.NewContext(t.Context(), &lambdacontext.LambdaContext{}), time.Minute)
	defer cancel()
	for _, event := range []string{``, `{}`, `"hello"`, `{"key1":"value1"}`} {
		if err := lambda.Handler(ledger.Ledger{})(ctx, []byte(event)); err == nil || !strings.Contains(err.Error(), "mayfly up --lambda") {
			t.Errorf("%s: %v", event, err)
		}
	}
}

func TestPlatformReportsThrottlingAndMissingFunctions(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_LAMBDA", awstest.StartLambda(t, awstest.Function{Name: "ferry", Concurrency: 0}).Endpoint)
	invoker, err := lambda.NewPlatform(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := invoker.Launch(t.Context(), "ferry", invocation.Payload{}); !errors.Is(err, platform.ErrThrottled) {
		t.Errorf("beyond the function's concurrency: %v", err)
	}
	if invoker.Check(t.Context(), "ferry") != nil || invoker.Check(t.Context(), "fairy") == nil {
		t.Error("Check cannot tell a function from a mistake")
	}
}
