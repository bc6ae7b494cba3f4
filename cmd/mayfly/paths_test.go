package main

import (
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
)

// VA1.
func TestNoCommandTakesAURLForAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"backup URL", "backup URL --every 30s", "backup b --data URL", "backups URL", "backups prune URL --keep 1d",
		"restore URL", "restore URL --check", "restore b --data URL", "restore --in-place --data URL", "restore b --cluster URL", "restore b --secret-file URL",
		"init --data URL", "secret URL", "status --ca URL", "check a URL", "bench report URL",
		"bench --out URL", "bench --history URL", "bench --data URL", "bench --log URL", "bench --program URL", "chaos --out URL",
		"up --data URL", "up --worker URL", "up --cluster URL", "up --ca URL", "up --secret-file URL", "up --tls-cert URL", "up --tls-key URL",
		"up --nats-credentials URL", "up --nats-ca URL", "up --cluster cluster.toml",
	} {
		for _, url := range []string{"s3://my-bucket/mayfly", "file:/backups", "ada@vault:/backups", "vault:backups", "vault:", "db1:2027/monday-10:30"} {
			if regexp.MustCompile(`^(backups?|backups prune|restore) URL`).MatchString(line) {
				url = strings.Replace(url, "s3:", "gs:", 1) // these take a bucket of S3's
			}
			if err := os.WriteFile("cluster.toml", []byte("[settings]\ndata = '"+url+"'\n[[machines]]\nhosts = ['a']\nshards = 5\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			root := rootCommand()
			root.SetOut(io.Discard)
			root.SetArgs(strings.Fields(strings.Replace(line, "URL", url, 1)))
			if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "not a URL") {
				t.Fatalf("%s takes %s for a path: %v", line, url, err)
			}
		}
	}
	if made, _ := os.ReadDir("."); len(made) != 1 {
		t.Errorf("files were made: %v", made)
	}
}

func TestAPathMayHaveAColon(t *testing.T) {
	for _, path := range []string{"monday-10:30", "2027-01-10T10:30:00+01:00", "backups/10:30/", "./s3://my-bucket", "/mnt/c:/backups", ""} {
		if err := checkPath(path); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}
