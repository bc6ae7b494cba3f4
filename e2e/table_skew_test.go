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
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Bug XF10. A backup of DynamoDB is no snapshot. This one has its heads from a later moment than its rows.
func TestATableThatWasCopiedAmidWritesKeepsWhatCameBefore(t *testing.T) {
	ctx, cloud := t.Context(), awstest.StartStorage(t)
	name, url := cloud.NewStore(t)
	cfg := must(config.LoadDefaultConfig(ctx, config.WithBaseEndpoint(cloud.Endpoint)))
	db, bucket := dynamodb.NewFromConfig(cfg), s3.NewFromConfig(cfg, func(o *s3.Options) { o.UsePathStyle = true })
	dir := t.TempDir()
	run := func(data, url string) cluster {
		c := beginIn(t, filepath.Join(dir, data), spawn.Options{Flags: []string{"--routes", "1", "--store", url}})
		check(t, c.WaitReady(deadline(t)))
		return c
	}
	c := run("old", url)
	succeeds(t, "NOT the records that are in dynamodb", "backup", "--data", filepath.Join(dir, "old"), filepath.Join(dir, "shape"))
	write := func(method, path, body, key string) (status int) {
		eventually(t, key+" is decided", func() bool {
			status, _ = c.request(method, c.URL()+"/v1/routes/route-1/sailings/noon"+path, body, "Idempotency-Key", key)
			return status == 201 || status == 404 || status == 409
		})
		return status
	}
	hold := func(who string, seat int) int {
		return write("POST", "/bookings", fmt.Sprintf(`{"seats":[%d],"customer":%q,"details":%q}`, seat, who, strings.Repeat("x", 1000)), fmt.Sprint(who, seat))
	}
	write("PUT", "", `{"seats":100}`, "open")

	const holds = 15
	copied, _ := cloud.NewStore(t)
	for round, heads := range []bool{false, true} {
		for seat := range holds {
			hold("ada", 1+round*holds+seat)
		}
		var items []map[string]types.AttributeValue
		c.Signal(syscall.SIGSTOP)
		time.Sleep(200 * time.Millisecond)
		for pages := dynamodb.NewScanPaginator(db, &dynamodb.ScanInput{TableName: &name}); pages.HasMorePages(); {
			items = append(items, must(pages.NextPage(ctx)).Items...)
		}
		c.Signal(syscall.SIGCONT)
		for _, item := range items {
			if heads == (item["sk"].(*types.AttributeValueMemberS).Value == "head") {
				must(db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &copied, Item: item}))
			}
		}
	}
	check(t, c.Stop())
	for _, owner := range must(bucket.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &name, Prefix: new("owners/")})).Contents {
		must(bucket.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &name, Key: owner.Key}))
	}
	url = strings.Replace(url, name, copied, 1)
	if out := must(command(t, nil, "restore", filepath.Join(dir, "shape"), "--data", filepath.Join(dir, "new"), "--store", url)); !strings.Contains(out, "amid writes") {
		t.Fatalf("the restore has cut no record back:\n%s", out)
	}

	c = run("new", url)
	for seat := 1; seat <= holds-8; seat++ { // the last few were only in the heads of the first moment
		if status := hold("grace", seat); status != 409 {
			t.Errorf("a second hold of seat %d gets %d", seat, status)
		}
	}
}

// Bugs TK4 and TK2.
// Bugs K157 and K158. Each table's copy has the deletion of the list's pages, and only an older one in their place. And neither has most of the broken records.
func TestARestoreOfTwoTablesMendsTheirListsAndAddsUpTheirLosses(t *testing.T) {
	ctx, cloud, dir := t.Context(), awstest.StartStorage(t), t.TempDir()
	cloud.Undeletes.Store(true)
	cfg := must(config.LoadDefaultConfig(ctx, config.WithBaseEndpoint(cloud.Endpoint)))
	db, bucket := dynamodb.NewFromConfig(cfg), s3.NewFromConfig(cfg, func(o *s3.Options) { o.UsePathStyle = true })
	var names, urls [2]string
	for i := range names {
		names[i], urls[i] = cloud.NewStore(t)
	}
	c := beginIn(t, filepath.Join(dir, "old"), spawn.Options{Flags: []string{"--routes", "1", "--store", urls[0], "--store", urls[1]}})
	check(t, c.WaitReady(deadline(t)))
	var tables [2]*dynamo.Store
	var route group.Group
	for i, url := range urls {
		tables[i] = must(dynamo.Open(ctx, url))
		defer tables[i].Close()
		eventually(t, "the table has the live route", func() bool {
			live := catalog.Groups(must(catalog.ReadCopy(ctx, tables[i])), catalog.Live)
			route = append(live, route)[0]
			return len(live) > 0
		})
	}
	must(command(t, nil, "backup", "--data", filepath.Join(dir, "old"), filepath.Join(dir, "shape")))
	check(t, c.Stop())
	lacking := map[string]bool{}
	for _, n := range route.Nodes() {
		lacking[route.Partition(n)] = route.Shard(n) < 3
	}

	for _, table := range tables {
		list := must(table.Read(ctx, store.Query{Partition: catalog.CopyPartition}))
		claim := must(table.Claim(ctx, store.Bid{Partition: catalog.CopyPartition, Incarnation: list.Incarnation + 1}))
		pending, scratch := catalog.InCopies(list.Items)[0], memstore.NewShards(1)
		pending.Stage, pending.Revision = catalog.Pending, pending.Revision-1
		check(t, catalog.NewCopies(scratch).Save(ctx, catalog.Snapshot{Catalog: group.CatalogOf(c.id()).ID, List: catalog.ListOf(pending)}))
		older := must(scratch[0].Load().Read(ctx, store.Query{Partition: catalog.CopyPartition})).Items
		check(t, table.Write(ctx, claim, store.Batch{Puts: older, Deletes: [][]byte{{0}}})) // which takes every page to its row
		for _, it := range list.Items {
			check(t, table.Write(ctx, claim, store.Batch{Deletes: [][]byte{it.Key}}))
		}
	}
	copyOf := func(i int) string {
		copied, url := cloud.NewStore(t)
		for pages := dynamodb.NewScanPaginator(db, &dynamodb.ScanInput{TableName: &names[i]}); pages.HasMorePages(); {
			for _, item := range must(pages.NextPage(ctx)).Items {
				if !lacking[item["pk"].(*types.AttributeValueMemberS).Value] {
					must(db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &copied, Item: item}))
				}
			}
		}
		for _, o := range must(bucket.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &names[i], Prefix: new("owners/")})).Contents {
			must(bucket.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &names[i], Key: o.Key}))
		}
		return strings.Replace(url, "bucket="+copied, "bucket="+names[i], 1)
	}
	s := newSite(t, fiveMachines(t, "routes = 1", "mailboxes = 1"))
	for name, flags := range map[string][]string{"alone": nil, "with one of the tables": {"--cluster", s.file(), "--machine", s.host(0)}} {
		restore := []string{"restore", filepath.Join(dir, "shape"), "--data", filepath.Join(dir, name), "--store", copyOf(0), "--store", copyOf(1), "--one-instant"}
		fails(t, "no majority of whole records of route-1", append(restore, flags...)...)
	}
}

func TestARestoreSaysWhatATableLacks(t *testing.T) {
	ctx, cloud, dir := t.Context(), awstest.StartStorage(t), t.TempDir()
	name, url := cloud.NewStore(t)
	db := dynamodb.NewFromConfig(must(config.LoadDefaultConfig(ctx, config.WithBaseEndpoint(cloud.Endpoint))))
	c := beginIn(t, filepath.Join(dir, "old"), spawn.Options{Flags: []string{"--routes", "1", "--store", url}})
	check(t, c.WaitReady(deadline(t)))
	original := must(dynamo.Open(ctx, url))
	defer original.Close()
	var records []string
	eventually(t, "the table has the live route, and all its records", func() bool {
		records = nil
		for _, g := range catalog.Groups(must(catalog.ReadCopy(ctx, original)), catalog.Live) {
			for _, n := range g.Nodes() {
				if g.Name == "route-1" && len(must(original.Read(ctx, wal.Newest(g.Partition(n)))).Items) > 0 {
					records = append(records, g.Partition(n))
				}
			}
		}
		return len(records) == 5
	})
	must(command(t, nil, "backup", "--data", filepath.Join(dir, "old"), filepath.Join(dir, "shape")))
	check(t, c.Stop())
	var items []map[string]types.AttributeValue
	for pages := dynamodb.NewScanPaginator(db, &dynamodb.ScanInput{TableName: &name}); pages.HasMorePages(); {
		items = append(items, must(pages.NextPage(ctx)).Items...)
	}

	const success = "Restored and checked"
	for want, lacking := range map[string][]string{
		"a page of the list of routes is missing": {catalog.CopyPartition},
		"no majority of whole records of route-1": records[:3],
		success: records[:2],
	} {
		copied, url := cloud.NewStore(t)
		for _, item := range items {
			if !slices.Contains(lacking, item["pk"].(*types.AttributeValueMemberS).Value) {
				must(db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &copied, Item: item}))
			}
		}
		out, err := command(t, nil, "restore", filepath.Join(dir, "shape"), "--data", filepath.Join(dir, copied), "--store", url)
		if ok := want == success; !strings.Contains(fmt.Sprint(out, err), want) || ok != (err == nil) || ok != strings.Contains(out, success) {
			t.Errorf("without %s, want %q: %v\n%s", lacking, want, err, out)
		}
	}
}
