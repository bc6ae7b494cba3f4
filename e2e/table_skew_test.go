package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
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
	must(command(t, nil, "backup", "--data", filepath.Join(dir, "old"), filepath.Join(dir, "shape")))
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
