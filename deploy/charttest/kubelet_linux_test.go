package charttest

import (
	"context"
	"crypto/tls"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"
)

// A kube imitates as much of Kubernetes as a pod can feel, but for its cgroup and seccomp profile. It restarts
// nothing: a container that ends unasked, or fails its liveness probe, fails the test.
type kube struct {
	*testing.T
	dir, programs string
	objects       []runtime.Object
	set           *apps.StatefulSet
	secrets       map[string]map[string]string // and config maps that are not the chart's
	lag           time.Duration                // for which a name keeps its old address

	names sync.Map
	pods  []atomic.Pointer[pod]
	free  []string // addresses, of which the one that has been free for longest is used next
}

type pod struct {
	*kube
	set           *apps.StatefulSet // as it was when the pod was made
	name, address string
	base          container
	volumes       map[string]string
	processes     []*exec.Cmd
	running       sync.WaitGroup
	ready, lost   atomic.Bool
	life          context.Context // ends when it is deleted
	end, unplug   func()
}

func (k *kube) spec() core.PodSpec { return k.set.Spec.Template.Spec }

func (p *pod) spec() core.PodSpec { return p.set.Spec.Template.Spec }

// place makes a pod's sandbox, with the image of deploy/Containerfile.
func (k *kube) place(name string) *pod {
	p := &pod{kube: k, set: k.set, name: name, address: k.free[0], volumes: map[string]string{}}
	k.free = k.free[1:]
	p.life, p.end = context.WithCancel(k.Context())
	dir, security := must(os.MkdirTemp(k.dir, name)), k.spec().SecurityContext
	p.base = container{Hostname: name, Root: must(os.MkdirTemp(dir, "root")), User: int(*security.RunAsUser), Group: int(*security.RunAsGroup), Groups: []int{int(*security.FSGroup)}}
	p.base.Network, p.unplug = k.connect(p.address)
	p.base.Mounts = []mount{{k.programs, "/usr/local/bin", true}}
	for file, text := range map[string]string{
		"hosts":       fmt.Sprintf("127.0.0.1 localhost\n%s %s %s\n", p.address, p.fullName(), name),
		"resolv.conf": fmt.Sprintf("search %s svc.cluster.local cluster.local\nnameserver %s\noptions ndots:5\n", services, bridge),
	} {
		check(k.T, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o644))
		p.base.Mounts = append(p.base.Mounts, mount{filepath.Join(dir, file), "/etc/" + file, true})
	}
	for _, v := range k.spec().Volumes {
		p.volumes[v.Name] = filepath.Join(dir, v.Name)
		k.project(v, p.volumes[v.Name])
	}
	for _, claim := range k.set.Spec.VolumeClaimTemplates {
		p.volumes[claim.Name] = k.claim(claim.Name, name)
		k.attach(p.volumes[claim.Name])
	}
	return p
}

func (p *pod) fullName() string { return p.name + "." + p.set.Spec.ServiceName + "." + services }

func (k *kube) claim(template, pod string) string { return filepath.Join(k.dir, template+"-"+pod) }

// project writes a Secret or a ConfigMap as the kubelet does: root's files, behind two links.
func (k *kube) project(v core.Volume, dir string) {
	files, mode := map[string]string{}, fs.FileMode(0o644)
	if v.Secret != nil {
		mode = fs.FileMode(*v.Secret.DefaultMode) | 0o440
		for _, item := range v.Secret.Items {
			files[item.Path] = k.secrets[v.Secret.SecretName][item.Key]
		}
	} else if own := all[*core.ConfigMap](k.objects)[0]; own.Name == v.ConfigMap.Name {
		files = own.Data
	} else {
		files = k.secrets[v.ConfigMap.Name]
	}
	version, data := fmt.Sprint("..", time.Now().UnixNano()), filepath.Join(dir, "..data")
	check(k.T, os.MkdirAll(filepath.Join(dir, version), 0o755))
	for name, text := range files {
		path := filepath.Join(dir, version, name)
		check(k.T, os.WriteFile(path, []byte(text), mode))
		check(k.T, os.Chown(path, 0, int(*k.spec().SecurityContext.FSGroup)))
		os.Symlink("..data/"+name, filepath.Join(dir, name)) // unless it is there
	}
	last, _ := os.Readlink(data)
	check(k.T, os.Symlink(version, data+"_tmp"))
	check(k.T, os.Rename(data+"_tmp", data))
	if last != "" {
		check(k.T, os.RemoveAll(filepath.Join(dir, last)))
	}
}

// refresh passes changed Secrets on.
func (p *pod) refresh() {
	for _, v := range p.spec().Volumes {
		p.project(v, p.volumes[v.Name])
	}
}

// attach gives all of a volume to the pod's fsGroup. Some drivers do so at every mount, whatever the pod's policy.
func (k *kube) attach(dir string) {
	check(k.T, os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700))
	check(k.T, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		check(k.T, err)
		check(k.T, os.Lchown(path, -1, int(*k.spec().SecurityContext.FSGroup)))
		if info.IsDir() {
			return os.Chmod(path, info.Mode()|0o770|fs.ModeSetgid)
		}
		return os.Chmod(path, info.Mode()|0o660)
	}))
}

// command returns the image's program with some arguments, in the surroundings of one of the pod's containers.
func (p *pod) command(spec core.Container, args ...string) *exec.Cmd {
	c := p.base
	c.ReadOnly, c.Mounts = *spec.SecurityContext.ReadOnlyRootFilesystem, slices.Clone(c.Mounts)
	for _, m := range spec.VolumeMounts {
		c.Mounts = append(c.Mounts, mount{p.volumes[m.Name], m.MountPath, m.ReadOnly})
	}
	c.Env = append(slices.Clone(c.Env), "AWS_EC2_METADATA_DISABLED=true")
	for _, from := range spec.EnvFrom {
		for name, value := range p.secrets[from.SecretRef.Name] {
			c.Env = append(c.Env, name+"="+value)
		}
	}
	var references []string
	for _, e := range spec.Env {
		if e.ValueFrom != nil {
			e.Value = map[string]string{"metadata.name": p.name}[e.ValueFrom.FieldRef.FieldPath]
		}
		c.Env, references = append(c.Env, e.Name+"="+e.Value), append(references, "$("+e.Name+")", e.Value)
	}
	c.Args = []string{"/usr/local/bin/mayfly"}
	for _, arg := range args {
		c.Args = append(c.Args, strings.NewReplacer(references...).Replace(arg))
	}
	return c.command()
}

// exec is `kubectl exec`.
func (p *pod) exec(args ...string) (string, error) {
	out, err := p.command(p.spec().Containers[0], args...).CombinedOutput()
	return string(out), err
}

func (k *kube) log(name string) string { return filepath.Join(k.dir, name+".log") }

// create starts the StatefulSet's nth pod.
func (k *kube) create(n int) *pod {
	p := k.place(fmt.Sprint(k.set.Name, "-", n))
	time.AfterFunc(k.lag, func() { k.publish(p.fullName(), p.address) })
	log := must(os.OpenFile(k.log(p.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	defer log.Close()
	for _, spec := range k.spec().Containers {
		cmd := p.command(spec, spec.Args...)
		cmd.Stdout, cmd.Stderr = log, log
		check(k.T, cmd.Start())
		p.processes = append(p.processes, cmd)
		p.running.Go(func() {
			if err := cmd.Wait(); k.Context().Err() == nil && !p.lost.Load() && (err != nil || p.life.Err() == nil) {
				k.Errorf("the container %s of %s has ended: %v", spec.Name, p.name, err)
			}
		})
	}
	go p.probe(k.spec().Containers[0])
	k.pods[n].Store(p)
	return p
}

// delete ends a pod as the kubelet does. Each of its containers must then exit with 0, in time.
func (p *pod) delete() {
	p.end()
	grace := time.AfterFunc(time.Duration(*p.spec().TerminationGracePeriodSeconds)*time.Second, p.kill)
	defer grace.Stop()
	for i, spec := range p.spec().Containers {
		var sleep time.Duration
		if spec.Lifecycle != nil {
			sleep = time.Duration(spec.Lifecycle.PreStop.Sleep.Seconds) * time.Second
		}
		time.AfterFunc(sleep, func() { p.processes[i].Process.Signal(syscall.SIGTERM) })
	}
	p.running.Wait()
	p.unplug()
}

// lose is the death of the pod's node. No connection is closed, and its name stays.
func (p *pod) lose() {
	p.lost.Store(true)
	p.end()
	p.unplug()
	p.kill()
	p.running.Wait()
}

func (p *pod) kill() {
	for _, cmd := range p.processes {
		cmd.Process.Kill()
	}
}

func (p *pod) at(port intstr.IntOrString) string {
	ports := p.spec().Containers[0].Ports
	return fmt.Sprint(p.address, ":", ports[slices.IndexFunc(ports, func(c core.ContainerPort) bool { return c.Name == port.StrVal })].ContainerPort)
}

func (p *pod) probe(c core.Container) {
	began := time.Now()
	// watch tells each outcome that has reached its threshold, for as long as that returns true.
	watch := func(probe *core.Probe, tell func(passes bool) bool) {
		client := http.Client{
			Timeout:   time.Duration(probe.TimeoutSeconds) * time.Second,
			Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}, // as the kubelet's
		}
		time.Sleep(time.Duration(probe.InitialDelaySeconds)*time.Second - time.Since(began))
		for failures := int32(0); p.life.Err() == nil; time.Sleep(time.Duration(probe.PeriodSeconds) * time.Second) {
			failures++
			if resp, err := client.Get(strings.ToLower(string(probe.HTTPGet.Scheme)) + "://" + p.at(probe.HTTPGet.Port) + probe.HTTPGet.Path); err == nil {
				if resp.Body.Close(); resp.StatusCode < 400 {
					failures = 0
				}
			}
			if p.life.Err() == nil && (failures == 0 || failures >= probe.FailureThreshold) && !tell(failures == 0) {
				return
			}
		}
	}
	alive := func(passes bool) bool {
		if !passes {
			p.Errorf("%s is not alive", p.name)
		}
		return passes
	}
	watch(c.StartupProbe, func(passes bool) bool { alive(passes); return false })
	go watch(c.LivenessProbe, alive)
	watch(c.ReadinessProbe, func(passes bool) bool { p.ready.Store(passes); return true })
}

func (k *kube) readyPods() (ready []*pod) {
	for i := range k.pods {
		if p := k.pods[i].Load(); p != nil && p.ready.Load() && p.life.Err() == nil {
			ready = append(ready, p)
		}
	}
	return ready
}

// eventually only ends a test that hangs: it sets no goal.
func (k *kube) eventually(what string, holds func() bool) {
	k.Helper()
	for limit := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if k.Failed() || time.Now().After(limit) {
			k.Fatal("never true:", what)
		}
	}
}

func (k *kube) awaitReady() {
	k.Helper()
	k.eventually("every pod is ready", func() bool { return len(k.readyPods()) == len(k.pods) })
}

// roll is a rolling update. Each pod comes back at the address that the one before it had.
func (k *kube) roll() {
	for n := range slices.Backward(k.pods) {
		k.awaitReady()
		old := k.pods[n].Load()
		old.delete()
		k.free = append(k.free, old.address)
		k.Logf("%s moves from %s to %s", old.name, old.address, k.create(n).address)
	}
	k.awaitReady()
}

// replaceAll deletes every pod at once, and starts them again, each at another's address.
func (k *kube) replaceAll(between func()) {
	var deleting sync.WaitGroup
	for n := range k.pods {
		old := k.pods[n].Load()
		deleting.Go(old.delete)
		k.free = append(k.free, old.address)
	}
	deleting.Wait()
	between()
	k.createAll()
}

func (k *kube) createAll() {
	for n := range k.pods {
		k.create(n)
	}
	k.awaitReady()
}
