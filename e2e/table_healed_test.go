package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store/dynamo"
)

// UB3. The table is copied once before the machine dies, and once after it has been healed.
func TestARestoreOnATableLeavesOutADeadMachineOnlyIfItIsHealed(t *testing.T) {
	ctx, cloud := t.Context(), awstest.StartStorage(t)
	name, url := cloud.NewStore(t)
	cfg := must(config.LoadDefaultConfig(ctx, config.WithBaseEndpoint(cloud.Endpoint)))
	db, bucket := dynamodb.NewFromConfig(cfg), s3.NewFromConfig(cfg, func(o *s3.Options) { o.UsePathStyle = true })
	file := func(url string) string {
		return fiveMachines(t, fmt.Sprintf("routes = 2\nmove-after = '3s'\nstore = [%q]", url), "mailboxes = 1")
	}
	s := newSite(t, file(url)+"[[machines]]\nhosts = ['NET6']\nshards = 1\n")
	machines := append(s.foundAll(), s.begin(5))
	c := machines[0]
	check(t, c.WaitReady(deadline(t)))
	copyTable := func() string {
		copied, _ := cloud.NewStore(t)
		var items []map[string]types.AttributeValue
		for _, m := range machines {
			m.Signal(syscall.SIGSTOP)
		}
		time.Sleep(200 * time.Millisecond)
		for pages := dynamodb.NewScanPaginator(db, &dynamodb.ScanInput{TableName: &name}); pages.HasMorePages(); {
			items = append(items, must(pages.NextPage(ctx)).Items...)
		}
		for _, m := range machines {
			m.Signal(syscall.SIGCONT)
		}
		for _, item := range items {
			must(db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &copied, Item: item}))
		}
		return strings.Replace(url, name, copied, 1)
	}
	table := must(dynamo.Open(ctx, url))
	defer table.Close()
	isNeeded := func() bool { return catalog.Needed(must(catalog.ReadCopy(ctx, table)))[5] > 0 }
	route := c.routeWith(func(shards []string) bool { return slices.Contains(shards, "store-5") })
	c.seatIsFree(route)
	eventually(t, "the table lists a record on the sixth machine", isNeeded)
	early := copyTable()

	machines[5].Kill()
	machines = machines[:5]
	var saved string
	eventually(t, "the dead machine is healed, and a backup knows it for dead", func() bool {
		saved = filepath.Join(t.TempDir(), "backup")
		m, err := backup.Take(ctx, c.Dir, saved, backup.Options{})
		return err == nil && m.Shards[5].Dead && !isNeeded()
	})
	late := copyTable()
	killAll(machines)
	for _, owner := range must(bucket.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &name, Prefix: new("owners/")})).Contents {
		must(bucket.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &name, Key: owner.Key}))
	}

	restore := func(i int) []string {
		return []string{"restore", saved, "--data", s.data(i), "--cluster", s.file(), "--machine", s.host(i)}
	}
	s = newSite(t, file(early))
	if out, err := command(t, nil, restore(0)...); err == nil || !strings.Contains(fmt.Sprint(out, err), "before the dead store-5 was healed") {
		t.Fatalf("the earlier table is not refused for the dead machine's sake: %s %v", out, err)
	}
	s = newSite(t, file(late))
	for i := range 5 {
		succeeds(t, "Restored", restore(i)...)
	}
	c = s.foundAll()[0]
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken(route)
}
