package spawn

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
)

// A Fleet is a cluster of many machines on this one host. Each is an `up` on a loopback address of
// its own, which takes no privilege. All die with the process that started them.
type Fleet struct {
	Layout
	Ups   []*Cluster // by machine
	Flags []string   // that all are given
	// Ready is the time from the first machine's start until all had joined and every route could be served.
	Ready time.Duration
}

// StartFleet starts a cluster, founds it if it is new, and waits until it is ready. The folder
// of o holds the cluster file and every machine's data. Each machine gets o's flags.
func StartFleet(ctx context.Context, l Layout, o Options) (*Fleet, error) {
	if err := l.Complete(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	host := loopbackHosts()
	file, err := writeClusterFile(dir, l.Tables(host))
	if err != nil {
		return nil, err
	}
	f, began := &Fleet{Layout: l, Flags: o.Flags}, time.Now()
	for i := 0; i < l.Machines && err == nil; i++ {
		own := o
		own.Dir, own.Listen, own.Admin = filepath.Join(dir, fmt.Sprint("machine-", i)), host(i)+":8080", host(i)+":8081"
		own.Flags = slices.Concat(o.Flags, []string{"--cluster=" + file, "--machine=" + host(i)}) // see Restart
		if o.Log != nil {
			own.Log = labelled{o.Log, host(i) + " "}
		}
		var up *Cluster
		if up, err = Begin(own); err == nil {
			f.Ups, err = append(f.Ups, up), ctx.Err()
		}
	}
	if err == nil {
		err = f.found(ctx)
	}
	if err == nil {
		err = f.WaitReady(ctx)
	}
	if err != nil {
		f.Stop()
		return nil, err
	}
	f.Ready = time.Since(began)
	return f, nil
}

// loopbackHosts draws a range of addresses, so that several fleets can share a host.
func loopbackHosts() func(machine int) string {
	const perByte = 250
	second, third := 1+rand.IntN(254), rand.IntN(256-mostMachines/perByte)
	return func(i int) string { return fmt.Sprintf("127.%d.%d.%d", second, third+i/perByte, 1+i%perByte) }
}

func writeClusterFile(dir, tables string) (string, error) {
	file, secret := filepath.Join(dir, "cluster.toml"), filepath.Join(dir, "secret")
	return file, errors.Join(
		os.MkdirAll(dir, 0o700),
		os.WriteFile(secret, keyring.NewSecret(), 0o600),
		os.WriteFile(file, fmt.Appendf(nil, "[settings]\nsecret-file = %q\n%s", secret, tables), 0o600))
}

// found runs `mayfly init` until the first machine has a card, which it gets with its cluster's ID.
func (f *Fleet) found(ctx context.Context) error {
	first := f.Ups[0]
	for out := []byte(nil); ; {
		if _, err := os.Stat(filepath.Join(first.Dir, datadir.CardFile)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := f.failure(); err != nil {
			return err
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("the cluster is not founded: %w\n%s", ctx.Err(), out)
		}
		args := []string{"init", "--admin", first.Admin}
		if first.CA() != "" {
			args = append(args, "--ca", filepath.Join(first.Dir, datadir.CAFile))
		}
		out, _ = exec.CommandContext(ctx, first.Program, args...).CombinedOutput()
	}
}

// failure returns an error if a machine's `up` has ended.
func (f *Fleet) failure() error {
	for _, up := range f.Ups {
		select {
		case <-up.exited:
			return up.ended()
		default:
		}
	}
	return nil
}

// Front returns the first machine in front.
func (f *Fleet) Front() *Cluster { return f.Ups[f.FirstFront()] }

// WaitReady waits until every route can be served through every front, and every machine has joined.
func (f *Fleet) WaitReady(ctx context.Context) error {
	for waiting := f.Ups[f.FirstFront():f.FirstLauncher()]; ; {
		var err error
		for len(waiting) > 0 && err == nil {
			if err = waiting[0].ready(ctx); err == nil {
				waiting = waiting[1:]
			}
		}
		if err == nil {
			if err = f.joined(ctx); err == nil {
				return nil
			}
		}
		if err := f.failure(); err != nil {
			return err
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("the cluster is not ready: %w\n%s", err, f.Front().output)
		}
	}
}

func (f *Fleet) joined(ctx context.Context) error {
	security, err := auth.FromEnv("MAYFLY_ADMIN_TOKEN")
	if err != nil {
		return err
	}
	security.CA = f.Front().CA()
	client, err := httpjson.NewClient(security)
	if err != nil {
		return err
	}
	defer client.Close()
	var view struct{ Unreachable []string }
	if err := client.Get(ctx, f.Front().Admin, "/v1/processes", &view); err != nil || len(view.Unreachable) == 0 {
		return err
	}
	return fmt.Errorf("%d machines do not answer, such as %s", len(view.Unreachable), view.Unreachable[0])
}

// Kill is kill -9 of every process on every machine.
func (f *Fleet) Kill() {
	for _, up := range f.Ups {
		up.Signal(syscall.SIGKILL)
	}
	for _, up := range f.Ups {
		<-up.exited
	}
}

// Restart starts every machine again after Kill, and waits until the cluster is ready.
func (f *Fleet) Restart(ctx context.Context) error {
	for _, up := range f.Ups {
		up.Flags = slices.Concat(f.Flags, up.Flags[len(up.Flags)-2:])
		if err := up.BeginAgain(); err != nil {
			return err
		}
	}
	return f.WaitReady(ctx)
}

// Stop ends every machine, and leaves the folder. It may be called more than once.
func (f *Fleet) Stop() error {
	errs := make([]error, len(f.Ups))
	var stopping sync.WaitGroup
	for i, up := range f.Ups {
		stopping.Go(func() { errs[i] = up.Stop() })
	}
	stopping.Wait()
	return errors.Join(errs...)
}

// labelled puts a machine's name before what it prints. Programs print whole lines.
type labelled struct {
	to    io.Writer
	label string
}

func (l labelled) Write(p []byte) (int, error) {
	var text []byte
	for line := range strings.Lines(string(p)) {
		text = append(append(text, l.label...), line...)
	}
	_, err := l.to.Write(text)
	return len(p), err
}
