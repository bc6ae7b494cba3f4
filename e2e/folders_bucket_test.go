package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/base/s3url"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// An old folder has the objects of a prefix as files, in a folder with the prefix's name.
const shardsPrefix, seriesPrefix = "bucket", "series-in-a-bucket"

func saveObjects(t *testing.T, server *awstest.S3, prefix, into string) {
	check(t, os.CopyFS(filepath.Join(into, prefix), os.DirFS(filepath.Join(server.Dir, prefix))))
}

// upload puts those objects in a new bucket, and returns their URL.
func (f oldFolder) upload(t *testing.T, prefix string) string {
	url := awstest.StartS3(t).URL(prefix)
	at := must(s3url.Parse(url))
	server, files := must(at.Client(t.Context())), os.DirFS(f.path(prefix))
	check(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			_, err = server.PutObject(deadline(t), &s3.PutObjectInput{Bucket: &at.Bucket, Key: new(at.Key(name)), Body: bytes.NewReader(must(fs.ReadFile(files, name)))})
		}
		return err
	}))
	return url
}

func recordOnABucket(t *testing.T, into string) {
	mustBeNew(t, into)
	server := awstest.StartS3(t)
	r := &recorder{cluster: startWith(t, spawn.Options{StateHome: t.TempDir(), Flags: append([]string{"--store", server.URL(shardsPrefix)}, keepHistory...)})}
	r.tradeBriefly(func() {
		r.Kill()
		check(t, r.Restart(deadline(t)))
	})
	succeeds(t, "Backed up", "backup", filepath.Join(into, "backup"), "--data", r.Dir)
	r.Kill()
	saveObjects(t, server, shardsPrefix, into)
	r.saveFolder(filepath.Join(into, "data"))
	r.saveAnswers(into)
}

func TestOldBackupsInABucketGiveTheirOldAnswers(t *testing.T) {
	t.Parallel()
	eachOldFolder(t, seriesPrefix, func(t *testing.T, old oldFolder) { old.restore(t, old.upload(t, seriesPrefix)) })
}

func TestOldBackupsInABucketAreAddedToAndPruned(t *testing.T) {
	t.Parallel()
	eachOldFolder(t, seriesPrefix, func(t *testing.T, old oldFolder) {
		series, c := old.upload(t, seriesPrefix), old.begin(t)
		check(t, c.WaitReady(deadline(t)))
		succeeds(t, "", "backup", series, "--data", c.Dir, "--incremental", "--keep", "0")
		c.Kill()
		if out, err := command(t, nil, "backups", series, "--json"); err != nil || strings.Count(out, `"name"`) != 1 {
			t.Errorf("after a pruning, the series has %v: %s", err, out)
		}
		old.restore(t, series)
	})
}
