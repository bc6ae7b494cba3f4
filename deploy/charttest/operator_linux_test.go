package charttest

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
)

const (
	envPrograms = "CHARTTEST_PROGRAMS"
	authority   = "/etc/mayfly/tls/ca.crt"
	booking     = release + "." + namespace + ".svc"
	admin       = release + "-admin." + namespace + ".svc"
)

// install is `helm install`, after the manual's first steps. It returns nil in the test's first
// process, which has run the test again in namespaces that nothing outlives.
func install(t *testing.T, values ...string) *kube {
	if os.Getenv(envPrograms) == "" {
		render(t) // or skip the test
		runInside(t)
		return nil
	}
	k := &kube{T: t, dir: t.TempDir(), programs: os.Getenv(envPrograms), lag: 3 * time.Second}
	k.upgrade(values...)
	k.pods = make([]atomic.Pointer[pod], *k.set.Spec.Replicas)
	for n := range len(k.pods) + 2 { // one for a client, and one to spare
		k.free = append(k.free, fmt.Sprint("10.77.0.", n+1))
	}
	cert, key := certificate()
	k.secrets = map[string]map[string]string{
		"mayfly":     {"secret": rand.Text() + rand.Text(), "token": rand.Text(), "admin-token": rand.Text()},
		"mayfly-tls": {"tls.crt": cert, "tls.key": key, "ca.crt": cert},
	}
	t.Cleanup(func() {
		for n := range k.pods {
			if p := k.pods[n].Load(); p != nil {
				p.kill()
				if p.running.Wait(); t.Failed() {
					log := must(os.ReadFile(k.log(p.name)))
					t.Logf("%s has said:\n%s", p.name, log[max(len(log)-2000, 0):])
				}
			}
		}
	})
	k.startNetwork()
	return k
}

// upgrade sets the values for the pods that are created from now on.
func (k *kube) upgrade(values ...string) {
	k.objects = render(k.T, append(values, fmt.Sprint("dnsCacheSeconds=", k.lag.Seconds()))...)
	k.set = all[*apps.StatefulSet](k.objects)[0]
}

func runInside(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		unable(t, "it needs root and iproute2")
	}
	if _, err := os.Stat(versitygw); err != nil {
		unable(t, "run `make emulators`")
	}
	t.Parallel()
	programs := t.TempDir()
	build := exec.Command("go", "build", "-buildvcs=false", "-o", programs, "./cmd/mayfly", "./cmd/mayfly-worker")
	build.Dir, build.Env = "../..", append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	check(t, os.Chmod(programs, 0o755))
	cmd := exec.Command("unshare", "--net", "--pid", "--mount-proc", "--kill-child", os.Args[0], "-test.v", "-test.timeout=9m", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), envPrograms+"="+programs), t.Output(), t.Output()
	check(t, cmd.Run())
}

func certificate() (cert, key string) {
	private := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	self := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0), DNSNames: []string{booking, admin}, IPAddresses: []net.IP{{127, 0, 0, 1}, net.ParseIP(bridge)}}
	encode := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	return encode("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, self, self, private.Public(), private))), encode("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(private)))
}

// succeeds runs a command on the first pod's admin port, as the manual does.
func (k *kube) succeeds(args ...string) {
	k.Helper()
	if out, err := k.pods[0].Load().exec(append(args, "--ca", authority)...); err != nil {
		k.Fatalf("%v: %v: %s", args, err, out)
	}
}

func (k *kube) awaitStatus(want string) {
	k.Helper()
	k.eventually("`mayfly status` says "+want, func() bool {
		out, _ := k.pods[0].Load().exec("status", "--ca", authority)
		return strings.Contains(out, want)
	})
}

func (k *kube) awaitServing() {
	k.Helper()
	k.eventually("every route serves", func() bool {
		_, err := k.pods[0].Load().exec("status", "--ca", authority)
		return err == nil
	})
	k.awaitReady()
}

// client returns a pod for commands, which has the same tokens.
func (k *kube) client() *pod {
	p := k.place("client")
	p.base.Env = []string{"SSL_CERT_FILE=" + authority, "TMPDIR=/var/lib/mayfly"}
	return p
}

// books runs a command through the booking API's Service, and demands some words of it.
func (p *pod) books(want string, args ...string) {
	p.Helper()
	if out, _ := p.exec(append(args, "--gateway", "https://"+booking+":8080")...); !strings.Contains(out, want) {
		p.Fatalf("%v says %s", args, out)
	}
}

// These tell from the output of `mayfly bench` how far it has come.
func isPreparing(log []byte) bool { return bytes.Count(log, []byte("\n")) > 1 }
func isTimed(log []byte) bool     { return bytes.Contains(log, []byte("writes/s")) }

// underLoad does something while `mayfly bench` books through the Service, and checks every answer.
func (p *pod) underLoad(usually string, from func(log []byte) bool, during func()) {
	var done atomic.Bool
	ended, log := make(chan error, 1), p.log(p.name)
	out := must(os.Create(log))
	defer out.Close()
	go func() {
		var err error
		// The first run is long enough on a quiet machine. The generator's own lateness spoils only its figures.
		for duration := usually; err == nil && !done.Load(); duration = "10s" {
			cmd := p.command(p.spec().Containers[0], "bench", "--admin", admin+":8081", "--gateway", booking+":8080", "--ca", authority,
				"--rate", "300", "--past", "0", "--warmup", "1s", "--duration", duration, "--max-lag", "1h")
			cmd.Stdout, cmd.Stderr = out, out
			err = cmd.Run()
		}
		ended <- err
	}()
	p.eventually("the load has begun", func() bool { return len(ended) > 0 || from(must(os.ReadFile(log))) })
	if len(ended) == 0 {
		during()
	}
	done.Store(true)
	err := <-ended
	report := string(must(os.ReadFile(log)))
	if runs := strings.Count(report, "every answer right"); err != nil || runs == 0 || strings.Count(report, " 0 unanswered, 0 refused") != runs {
		p.Fatalf("the load: %v\n%s", err, report)
	}
	p.Log(regexp.MustCompile(`.* 0 unanswered, .*`).FindAllString(report, -1))
}

func TestARollingRestartAtNewAddressesUnderLoad(t *testing.T) {
	k := install(t, withBackups...)
	if k == nil {
		return
	}
	k.startBucket()
	client := k.client()
	k.createAll()
	k.succeeds("init")
	k.awaitServing()
	client.underLoad("65s", isTimed, k.roll)
	k.succeeds("safe-to", "stop", k.pods[5].Load().fullName(), "--wait", "1m")

	k.awaitBackup()
	for n := 1; n < len(k.pods); n++ {
		if log := must(os.ReadFile(k.log(k.pods[n].Load().name))); bytes.Contains(log, []byte("it will try again")) || bytes.Contains(log, []byte(backedUp)) {
			t.Errorf("pod %d takes backups too", n)
		}
	}
}

func TestTwoPodsAndAVolumeAreLostUnderLoad(t *testing.T)       { loseTwoPodsAndAVolume(t, isTimed) }
func TestTwoPodsAndAVolumeAreLostAsTheLoadBegins(t *testing.T) { loseTwoPodsAndAVolume(t, isPreparing) }

func loseTwoPodsAndAVolume(t *testing.T, from func(log []byte) bool) {
	k := install(t)
	if k == nil {
		return
	}
	client := k.client()
	k.createAll()
	k.succeeds("init")
	k.awaitServing()
	client.underLoad("30s", from, func() {
		first, second := k.pods[1].Load(), k.pods[2].Load() // both are seeds
		first.lose()
		second.lose()
		client.books("", "open", "route-1", "trial", "--seats", "10")
		client.books("held", "hold", "route-1", "trial", "--customer", "ada", "--seats", "1")
		check(t, os.RemoveAll(k.claim("data", first.name)))
		k.free = []string{second.address, first.address}
		k.create(1)
		k.create(2)
		k.awaitReady()
	})

	t.Log("a new token needs no restart")
	k.secrets["mayfly"]["admin-token"] = rand.Text()
	for _, p := range k.readyPods() {
		p.refresh()
	}
	k.awaitServing()
	k.succeeds("refilled", k.pods[1].Load().fullName(), "--wait", "1m")
}

func TestOnlyAnOperatorFoundsOrRestoresACluster(t *testing.T) {
	k := install(t, withBackups...)
	if k == nil {
		return
	}
	k.startBucket()
	client := k.client()
	k.eventually("the first pod is ready while no other has a name", k.create(0).ready.Load)
	for n := 1; n < len(k.pods); n++ {
		k.create(n)
	}
	k.awaitReady()
	k.awaitStatus("mayfly init")
	k.succeeds("init")
	k.awaitServing()
	client.books("", "open", "route-1", "trial", "--seats", "10")
	client.books("held", "hold", "route-1", "trial", "--customer", "ada", "--seats", "1")

	t.Log("with empty data volumes the machines wait")
	swap := func(from, to string) {
		for _, dir := range must(filepath.Glob(k.claim(from, release+"-*"))) {
			check(t, os.RemoveAll(strings.Replace(dir, from+"-", to+"-", 1)))
			check(t, os.Rename(dir, strings.Replace(dir, from+"-", to+"-", 1)))
		}
	}
	k.replaceAll(func() { swap("data", "away") })
	k.awaitStatus("has not joined")

	t.Log("with their own again, and the addresses dealt anew, they have every booking")
	k.replaceAll(func() {
		for _, dir := range must(filepath.Glob(k.claim("away", "*"))) {
			check(t, exec.Command("cp", "-a", dir, strings.Replace(dir, "away-", "snapshot-", 1)).Run())
		}
		swap("away", "data")
	})
	k.awaitServing()
	client.books("seat_taken", "hold", "route-1", "trial", "--customer", "grace", "--seats", "1")

	client.books("held", "hold", "route-1", "trial", "--customer", "ada", "--seats", "2")
	k.awaitBackup()

	t.Log("the landmarks show that all six volumes have gone back")
	k.replaceAll(func() { swap("snapshot", "data") })
	k.awaitStatus("disks that are behind")

	t.Log("a restore brings the bookings back")
	k.upgrade(append(withBackups, "backup.restoring=true", "backup.url="+strings.Replace(series, "series", "series-2", 1))...)
	k.replaceAll(func() { swap("data", "away") })
	if out, err := k.pods[0].Load().exec("restore", series, "--cluster", "/etc/mayfly/cluster/cluster.toml", "--all"); err != nil {
		t.Fatal(out)
	}
	k.awaitServing()
	client.books("seat_taken", "hold", "route-1", "trial", "--customer", "grace", "--seats", "2")
	k.awaitBackup()
}
