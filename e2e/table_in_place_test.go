package e2e

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

// DynamoDB restores a backup only as a new table, but that may have the name of one that has
// been deleted. Here someone does so, and has not stopped the cluster.
func TestATableThatIsRestoredUnderItsOwnNameIsBehind(t *testing.T) {
	cloud := awstest.StartStorage(t)
	name, url := cloud.NewStore(t)
	db := dynamodb.NewFromConfig(must(config.LoadDefaultConfig(t.Context())), func(o *dynamodb.Options) { o.BaseEndpoint = &cloud.Endpoint })
	c := start(t, "--routes", "1", "--store", url, "--store-latency", "0,0")
	c.settled("route-1")
	paused := func(work func()) { // so that the copy is of one moment, and appears at once
		c.Signal(syscall.SIGSTOP)
		defer c.Signal(syscall.SIGCONT)
		time.Sleep(200 * time.Millisecond)
		work()
	}

	var backup []map[string]types.AttributeValue
	paused(func() {
		for pages := dynamodb.NewScanPaginator(db, &dynamodb.ScanInput{TableName: &name}); pages.HasMorePages(); {
			backup = append(backup, must(pages.NextPage(t.Context())).Items...)
		}
	})
	for _, p := range c.processes(admin.KindWorker) { // as their lifetimes end
		syscall.Kill(p.PID, syscall.SIGKILL)
	}
	c.seatIsFree("route-1")
	c.settled("route-1")
	c.runsOn()

	was := must(db.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: &name})).Table
	must(db.DeleteTable(t.Context(), &dynamodb.DeleteTableInput{TableName: aws.String(name)}))
	time.Sleep(3 * time.Second)
	paused(func() {
		must(db.CreateTable(t.Context(), &dynamodb.CreateTableInput{
			TableName: &name, BillingMode: types.BillingModePayPerRequest, AttributeDefinitions: was.AttributeDefinitions, KeySchema: was.KeySchema,
		}))
		for _, item := range backup {
			must(db.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: &name, Item: item}))
		}
		cloud.Restore()
	})

	// The workers have yet to write, so they may still know of the hold. Their successors do not.
	for _, p := range c.processes(admin.KindWorker) {
		syscall.Kill(p.PID, syscall.SIGKILL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := c.holdSeat(ctx, "route-1", "bob"); err == nil {
		status, _ := c.mayfly("status")
		t.Fatalf("a seat that was held has been given out again, and the status is:\n%s", status)
	}
	c.says("its --store is behind")
}
