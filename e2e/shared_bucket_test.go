package e2e

import (
	"fmt"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// Bug Z39. The original's sweeps would delete objects that its copy refers to.
func TestATableAndItsCopyDoNotShareABucket(t *testing.T) {
	const refusal = "belongs to another table of this cluster"
	cloud := awstest.StartStorage(t)
	bucket, original := cloud.NewStore(t)
	on := func(table string) spawn.Options {
		store := fmt.Sprintf("dynamodb://%s?bucket=%s&endpoint=%s", must(url.Parse(table)).Host, bucket, cloud.Endpoint)
		return spawn.Options{Flags: []string{"--routes=1", "--shards=5", "--store", store, "--store-latency=0,0"}}
	}
	c := begin(t, on(original))
	check(t, c.WaitReady(deadline(t)))
	c.seatIsFree("route-1")
	c.runsOn()
	c.Kill()
	time.Sleep(time.Second) // for the calls that were under way
	copied, dir := copyTable(t, cloud, bucket), t.TempDir()
	own, backup, restored := c.Dir, filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	succeeds(t, "", "backup", "--data", own, backup)
	succeeds(t, "Restored", "restore", backup, "--data", restored)

	c = beginIn(t, restored, on(copied))
	c.staysDown("store-0", refusal)
	objects := s3.NewFromConfig(must(config.LoadDefaultConfig(t.Context())), func(o *s3.Options) { o.BaseEndpoint, o.UsePathStyle = &cloud.Endpoint, true })
	for _, o := range must(objects.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: new("owners/")})).Contents {
		must(objects.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: o.Key}))
	}
	check(t, c.WaitReady(deadline(t)))
	c.seatIsTaken("route-1")
	c.Kill()

	beginIn(t, own, on(original)).staysDown("store-0", refusal)
}
