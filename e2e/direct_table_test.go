package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// copyTable makes a new table that holds what another does, and returns its URL.
func copyTable(t *testing.T, cloud *awstest.Storage, from string) string {
	db := dynamodb.NewFromConfig(must(config.LoadDefaultConfig(t.Context())), func(o *dynamodb.Options) { o.BaseEndpoint = &cloud.Endpoint })
	to, url := cloud.NewStore(t)
	for pages := dynamodb.NewScanPaginator(db, &dynamodb.ScanInput{TableName: &from}); pages.HasMorePages(); {
		for _, item := range must(pages.NextPage(t.Context())).Items {
			must(db.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: &to, Item: item}))
		}
	}
	return url
}

func onLambda(endpoint, store string) spawn.Options {
	return spawn.Options{
		Flags: []string{"--routes=1", "--shards=5", "--lambda=ferry", "--store", store, "--store-latency=0,0"},
		Env:   []string{"AWS_ENDPOINT_URL_LAMBDA=" + endpoint},
	}
}

// startFunction returns the endpoint of a Lambda that runs the worker with some environment.
func startFunction(t *testing.T, env ...string) string {
	dir := t.TempDir()
	must(spawn.Build(t.Context(), dir, "github.com/ferrybook/mayfly/cmd/mayfly-lambda"))
	return awstest.StartLambda(t, awstest.Function{
		Name: "ferry", Program: filepath.Join(dir, "mayfly-lambda"), Timeout: 10 * time.Minute, Concurrency: 30, Env: env, Log: io.Discard,
	}).Endpoint
}

// Bug Z4. A function goes directly to the table that its payload names, past every shard's gate.
func TestNoFunctionIsSentToATableThatIsBehind(t *testing.T) {
	// listen stands in for Lambda, and counts the invocations, and those that name a table.
	listen := func() (string, *atomic.Int64, *atomic.Int64) {
		all, named := new(atomic.Int64), new(atomic.Int64)
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var p invocation.Payload
			if json.NewDecoder(r.Body).Decode(&p) == nil {
				if p.Table != 0 {
					named.Add(1)
				}
				all.Add(1)
			}
			w.WriteHeader(http.StatusAccepted)
		}))
		t.Cleanup(front.Close)
		return front.URL, all, named
	}
	cloud := awstest.StartStorage(t)
	name, url := cloud.NewStore(t)
	c := begin(t, onLambda(startFunction(t), url)) // a founding needs workers
	check(t, c.WaitReady(deadline(t)))
	c.Kill()

	endpoint, _, named := listen()
	c = beginIn(t, c.Dir, onLambda(endpoint, url))
	eventually(t, "functions are sent to the table that the shards serve", func() bool { return named.Load() > 0 })
	c.runsOn()
	old := copyTable(t, cloud, name)
	c.runsOn()
	c.Kill()

	endpoint, all, named := listen()
	c = beginIn(t, c.Dir, onLambda(endpoint, old))
	c.staysDown("store-0", "its --store is behind")
	eventually(t, "functions are invoked", func() bool { return all.Load() >= 5 })
	if n := named.Load(); n > 0 {
		t.Errorf("%d functions were sent to the table that the shards refuse", n)
	}
}

// Bug Z25. Functions that go to the table directly need no shard, so nobody counts their work.
func TestATableGoesBackToWhenItsShardsWereDown(t *testing.T) {
	cloud := awstest.StartStorage(t)
	directlyOn := func(url string) spawn.Options { return onLambda(startFunction(t, lambda.EnvStore+"="+url), url) }
	name, url := cloud.NewStore(t)
	c := begin(t, directlyOn(url))
	check(t, c.WaitReady(deadline(t)))
	c.settled("route-1")
	for i := range 5 {
		c.keepDead(fmt.Sprint("store-", i))
	}
	time.Sleep(time.Second) // for the calls that they had under way
	old := copyTable(t, cloud, name)
	c.seatIsFree("route-1")
	c.Kill()

	c = beginIn(t, c.Dir, directlyOn(old))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if c.holdSeat(ctx, "route-1", "bob") == nil {
		t.Fatal("a seat that was held has been given out again")
	}
	c.staysDown("store-0", "its --store is not the table that it last served")
}

// The way on from Z25's refusal, for an operator who had made no backup. A plain restart needs none of it.
func TestACopyOfATableServesOnceTheDataFolderIsRestored(t *testing.T) {
	cloud, dir := awstest.StartStorage(t), t.TempDir()
	on := func(url string) spawn.Options {
		return spawn.Options{Flags: []string{"--routes=1", "--shards=5", "--store", url, "--store-latency=0,0"}}
	}
	name, url := cloud.NewStore(t)
	c := begin(t, on(url))
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	c.runsOn()
	c.Kill()
	time.Sleep(time.Second) // for the calls that were under way
	whole := copyTable(t, cloud, name)

	c = beginIn(t, c.Dir, on(whole))
	c.staysDown("store-0", "its --store is not the table that it last served")
	c.Kill()

	backup, restored := filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	succeeds(t, "", "backup", "--data", c.Dir, backup)
	succeeds(t, "Restored", "restore", backup, "--data", restored)
	for range 2 {
		c = beginIn(t, restored, on(whole))
		check(t, c.WaitReady(deadline(t)))
		c.seatIsTaken("route-1")
		c.Kill()
	}
}

// Bug Z26. The table would refer to values that the cluster's bucket lacks.
func TestAFunctionWithAnotherBucketRefusesToRun(t *testing.T) {
	cloud, dir := awstest.StartStorage(t), t.TempDir()
	must(spawn.Build(t.Context(), dir, "github.com/ferrybook/mayfly/cmd/mayfly-lambda"))
	name, url := cloud.NewStore(t)
	other, _ := cloud.NewStore(t)
	log := must(os.Create(filepath.Join(dir, "log")))
	t.Cleanup(func() { log.Close() })
	c := begin(t, onLambda(awstest.StartLambda(t, awstest.Function{
		Name: "ferry", Program: filepath.Join(dir, "mayfly-lambda"), Timeout: 10 * time.Minute, Concurrency: 30,
		Env: []string{lambda.EnvStore + "=" + strings.Replace(url, "bucket="+name, "bucket="+other, 1)}, Log: log,
	}).Endpoint, url))
	eventually(t, "a function says why it refuses", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if c.holdSeat(ctx, "route-1", "ada") == nil {
			t.Fatal("a function that has another bucket has taken a booking")
		}
		return strings.Contains(string(must(os.ReadFile(log.Name()))), "has the bucket "+other)
	})
}
