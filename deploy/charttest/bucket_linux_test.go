package charttest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
)

const series, backedUp = "s3://ferries/series?endpoint=https://" + bridge + ":9000", "Backed up and checked"

const versitygw = "../../bin/emulators/versitygw"

var withBackups = []string{"backup.url=" + series, "backup.every=5s"}

// startBucket starts an S3 server with TLS, and makes what the manual asks for backups.
func (k *kube) startBucket() {
	const key = "ferry-key"
	dir, tls := filepath.Join(k.dir, "s3"), k.secrets["mayfly-tls"]
	check(k.T, os.MkdirAll(dir+"/buckets/ferries", 0o700))
	for name, text := range tls {
		check(k.T, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	server := exec.CommandContext(k.Context(), versitygw, "--port", bridge+":9000", "--cert", dir+"/tls.crt", "--key", dir+"/tls.key",
		"--access", key, "--secret", key, "--quiet", "posix", dir+"/buckets")
	check(k.T, server.Start())
	k.Cleanup(func() { server.Wait() })
	k.secrets["mayfly-backup"] = map[string]string{"AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": key, "AWS_REGION": "us-east-1"}
	k.secrets["mayfly-authorities"] = map[string]string{"ca-certificates.crt": tls["ca.crt"]}
}

// awaitBackup waits for one that begins from now on.
func (k *kube) awaitBackup() {
	k.Helper()
	count := func() int { return bytes.Count(must(os.ReadFile(k.log(release+"-0"))), []byte(backedUp)) }
	before := count()
	k.eventually("the first pod takes a backup", func() bool { return count() > before+1 })
}
