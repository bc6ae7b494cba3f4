// Package spawn runs `mayfly up` as a subprocess, for benchmarks, fault tests
// and end-to-end tests. It knows the cluster from outside only.
package spawn

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/base/vmclock"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
)

// imitation asks for a cloud's delay, bandwidth, kills and cold start. With an outside store or a cluster
// file `up` has none by itself, and a test must not get easier for that. Options.Flags win.
var imitation = []string{"--store-latency=10ms,80ms", "--worker-bandwidth=75", "--random-kills=0.1", "--cold-start=200ms"}

// Options say how to start a cluster.
type Options struct {
	Program string    // the mayfly program; the running one by default
	Dir     string    // --data
	Flags   []string  // the other flags of `up`
	Env     []string  // added to this process's environment
	Log     io.Writer // gets all that the cluster prints; may be nil
	// Listen and Admin are free loopback ports by default.
	Listen, Admin string
	// NoInit leaves out the `mayfly init` that a lone machine's new or restored folder otherwise gets.
	NoInit bool
	// StateHome is the machine's XDG_STATE_HOME. By default it has no volume but its data folder, so a
	// copy of that stands for a snapshot of the whole machine, and nothing is left in the user's home.
	StateHome string
	// Cores, if set, are the only ones that the cluster runs on.
	Cores *unix.CPUSet
}

// A Cluster is a running `up`. It dies with the process that started it. Its
// methods are not safe for concurrent use.
type Cluster struct {
	Options
	pid    int
	exited chan struct{}
	err    error // why it exited
	output *tail
}

// Start starts a cluster, and waits until every route can be served.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c, err := Begin(o)
	if err != nil {
		return nil, err
	}
	if err := c.WaitReady(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Begin is Start without the wait, for a machine that cannot be ready until
// others are up.
func Begin(o Options) (*Cluster, error) {
	c := &Cluster{Options: o}
	err := c.fillDefaults()
	if err == nil {
		err = c.initFolder()
	}
	if err == nil {
		err = c.run()
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cluster) fillDefaults() (err error) {
	for _, addr := range []*string{&c.Listen, &c.Admin} {
		if *addr == "" {
			r, err := port.Reserve("127.0.0.1:0")
			if err != nil {
				return err
			}
			*addr = r.Address
			runtime.AddCleanup(c, port.Reservation.Release, r) // for as long as it could be restarted
		}
	}
	if c.Program == "" {
		c.Program, err = os.Executable()
	}
	return err
}

// initFolder runs `mayfly init` on a folder that is missing or empty, unless a
// cluster file or an ID says whose it is.
func (c *Cluster) initFolder() error {
	entries, _ := os.ReadDir(c.Dir) // `init` says what is wrong with it
	namesCluster := func(flag string) bool { return strings.HasPrefix(flag, "--cluster") || flag == "--join" }
	if c.NoInit || len(entries) > 0 || slices.ContainsFunc(c.Flags, namesCluster) {
		return nil
	}
	return c.init()
}

// vouchForOrigin gives the operator's word that a restored folder's origin is off, if that was a lone machine
// and there is no landmark to show it.
func (c *Cluster) vouchForOrigin() error {
	card, _ := datadir.ReadCard(c.Dir) // `up` says what is wrong with it
	if c.NoInit || c.StateHome != "" || card.Cluster != "" || !card.Founding || !card.OriginUnplaced {
		return nil
	}
	return c.init("--replace", card.Origin.Cluster)
}

func (c *Cluster) init(flags ...string) error {
	cmd := exec.Command(c.Program, append([]string{"init", "--data", c.Dir}, flags...)...)
	cmd.Env = c.environ()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("mayfly init: %w\n%s", err, out)
	}
	return nil
}

func (c *Cluster) environ() []string {
	state, _ := filepath.Abs(cmp.Or(c.StateHome, c.Dir))
	// A host that is saved and resumed in the middle of a run must add no fault to it.
	return slices.Concat(os.Environ(), []string{"XDG_STATE_HOME=" + state, vmclock.EnvDevice + "=" + os.DevNull}, c.Env)
}

func (c *Cluster) run() error {
	if err := c.vouchForOrigin(); err != nil {
		return err
	}
	up := []string{"up", "--data", c.Dir, "--listen", c.Listen, "--admin", c.Admin}
	cmd := exec.Command(c.Program, slices.Concat(up, imitation, c.Flags)...)
	cmd.Env = c.environ()
	c.output = &tail{also: c.Log}
	cmd.Stdout, cmd.Stderr = c.output, c.output
	cmd.WaitDelay = 5 * time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	c.exited = make(chan struct{})
	go func() {
		// Pdeathsig follows the thread. That must not end with the goroutine either, since
		// it may have started an emulator or a database before.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(c.exited)
		err := startOn(c.Cores, cmd.Start)
		if err == nil {
			c.pid = cmd.Process.Pid
		}
		if started <- err; err == nil {
			c.err = cmd.Wait()
		}
	}()
	return <-started
}

// WaitReady waits until both ports say that every route can be served.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for {
		err := c.ready(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-c.exited:
			return c.ended()
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready: %w\n%s", err, c.output)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (c *Cluster) ended() error { return fmt.Errorf("mayfly up ended (%v):\n%s", c.err, c.output) }

func (c *Cluster) ready(ctx context.Context) error {
	client, err := httpjson.NewClient(auth.Security{CA: c.CA()})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := client.Get(ctx, c.Admin, "/readyz", nil); err != nil {
		return err
	}
	hasGateway, err := c.hasGateway()
	if err != nil || !hasGateway {
		return err
	}
	return client.Get(ctx, c.Listen, "/readyz", nil)
}

// hasGateway reads one field of the card, and not its format, because the program
// may be of another build.
func (c *Cluster) hasGateway() (bool, error) {
	data, err := os.ReadFile(filepath.Join(c.Dir, datadir.CardFile))
	if err != nil {
		return false, err
	}
	var card struct {
		Listen string `json:"listen"`
	}
	err = json.Unmarshal(data, &card)
	return card.Listen != "", err
}

// CA returns the PEM that vouches for the cluster's ports, or "" without --tls.
func (c *Cluster) CA() string {
	pem, _ := os.ReadFile(filepath.Join(c.Dir, datadir.CAFile))
	return string(pem)
}

// URL returns the base URL of the booking API.
func (c *Cluster) URL() string { return c.scheme() + c.Listen }

// AdminURL returns the base URL of the admin API.
func (c *Cluster) AdminURL() string { return c.scheme() + c.Admin }

func (c *Cluster) scheme() string {
	if c.CA() != "" {
		return "https://"
	}
	return "http://"
}

// PID returns the process id of `up`.
func (c *Cluster) PID() int { return c.pid }

// Exited is closed when `up` has ended.
func (c *Cluster) Exited() <-chan struct{} { return c.exited }

// State says whether `up` runs, and if not how it ended.
func (c *Cluster) State() string {
	select {
	case <-c.exited:
		return fmt.Sprintf("ended (%v)", c.err)
	default:
		return "running"
	}
}

// Output returns the end of what the cluster has printed.
func (c *Cluster) Output() string { return c.output.String() }

// Signal signals `up` and all that it started, at one instant.
func (c *Cluster) Signal(sig syscall.Signal) { c.signal(-c.pid, sig) }

// SignalUp signals `up` alone.
func (c *Cluster) SignalUp(sig syscall.Signal) { c.signal(c.pid, sig) }

func (c *Cluster) signal(pid int, sig syscall.Signal) {
	select {
	case <-c.exited: // the id may be another's by now
	default:
		syscall.Kill(pid, sig)
	}
}

// Kill is kill -9 of every process. The ports stay reserved for Restart.
func (c *Cluster) Kill() {
	c.Signal(syscall.SIGKILL)
	<-c.exited
}

// Restart starts `up` again after Kill or Stop, on the same folder and ports, and waits
// as Start does.
func (c *Cluster) Restart(ctx context.Context) error {
	if err := c.run(); err != nil {
		return err
	}
	return c.WaitReady(ctx)
}

// BeginAgain is Restart without the wait, for a cluster that may not become ready.
func (c *Cluster) BeginAgain() error { return c.run() }

// Stop ends the cluster as SIGTERM does, and leaves its folder. It may be called
// more than once.
func (c *Cluster) Stop() error {
	select {
	case <-c.exited:
		return nil
	default:
	}
	syscall.Kill(c.pid, syscall.SIGTERM)
	syscall.Kill(c.pid, syscall.SIGCONT)
	select {
	case <-c.exited:
		return c.err
	case <-time.After(30 * time.Second):
		c.Kill()
		return errors.New("mayfly up did not stop when asked")
	}
}

// Build builds mayfly, mayfly-worker and any other packages into dir, and
// returns the path of mayfly. It must run within the module.
func Build(ctx context.Context, dir string, others ...string) (program string, err error) {
	const cmds = "github.com/ferrybook/mayfly/cmd/"
	args := append([]string{"build", "-buildvcs=false", "-o", dir + "/", cmds + "mayfly", cmds + "mayfly-worker"}, others...)
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	return filepath.Join(dir, "mayfly"), nil
}
