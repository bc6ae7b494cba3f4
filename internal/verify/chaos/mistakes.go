package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/client"
	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/internal/verify/bench"
	"github.com/ferrybook/mayfly/internal/verify/check"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// This file has what an operator does, rightly or by mistake, on an ordinary day.

// swapShards mounts two volumes in each other's places while the cluster is down.
func swapShards(t *trial) {
	t.owned()
	shards := some(t.rng, t.disks(), 2)
	if t.err != nil {
		return
	}
	swap := func() error {
		a, b := shards[0].DataDir, shards[1].DataDir
		return errors.Join(os.Rename(a, a+".swap"), os.Rename(b, a), os.Rename(a+".swap", b))
	}
	down := t.load.Elapsed()
	t.own.Kill()
	t.do(swap)
	t.later(func(context.Context) error { return swap() })
	t.do(t.own.BeginAgain)
	select {
	case <-t.own.Exited():
	case <-time.After(t.Outage + promised):
	case <-t.ctx.Done():
	}
	t.own.Kill()
	t.do(t.ctx.Err)
	if !strings.Contains(t.own.Output(), stamp.ErrWrong.Error()) {
		t.fail(check.Saved, "%s and %s were swapped, and `up` did not refuse them", shards[0].ID, shards[1].ID)
	}
	t.heal()
	t.load.Mark("restart", down)
	t.restart(t.own.Flags)
	t.recovers(0)
}

// runACopy runs every byte of the data folder, secret and all, beside the cluster.
func runACopy(t *trial) {
	t.owned()
	shards := t.disks()
	dir := t.scratch()
	for _, name := range []string{datadir.CardFile, datadir.SecretFile, datadir.ProgressFile} {
		t.do(func() error { return copyFile(filepath.Join(dir, name), filepath.Join(t.own.Dir, name)) })
	}
	for _, s := range shards {
		t.pause([]string{s.ID})
		t.sleep(100 * time.Millisecond) // for system calls to finish
		t.do(func() error { return os.CopyFS(filepath.Join(dir, s.ID), os.DirFS(s.DataDir)) })
		t.do(func() error { return t.resume(t.ctx, []string{s.ID}) })
	}
	t.rival(t.beside(dir))
	t.recovers(0)
}

func copyFile(to, from string) error {
	data, err := os.ReadFile(from)
	if errors.Is(err, os.ErrNotExist) { // the secret may be kept elsewhere
		return nil
	} else if err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o600)
}

const storeFlag = "--store="

// backUp takes a backup under load, restores it, and runs that beside the cluster.
func backUp(t *trial) {
	t.owned()
	var stores []string
	if t.EmptyStore != "" {
		stores = []string{storeFlag + t.EmptyStore}
	} else {
		t.disks()
	}
	dir := t.scratch()
	if t.err != nil {
		return
	}
	backup, restored := filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	original := t.clientOf(t.own)
	saved := map[string][]client.Entry{}
	for _, r := range t.routes() {
		t.do(func() (err error) {
			saved[r.Route], err = latest(t.ctx, original.Route(r.Route))
			return err
		})
	}

	began := t.load.Elapsed()
	t.mayfly("backup", backup, "--data", t.own.Dir)
	t.wait("the backup took", t.since(began), 0)
	t.mayfly(append([]string{"restore", backup, "--data", restored, "--trial"}, stores...)...)
	second := t.beside(restored, stores...)

	compared := 0
	api := t.clientOf(second)
	for route, want := range saved {
		if len(want) == 0 || t.err != nil {
			continue
		}
		got, err := entries(t.ctx, api.Route(route), want[0].Index, len(want))
		t.do(t.ctx.Err)
		if !reflect.DeepEqual(got, want) {
			t.fail(check.Saved, "the backup of %s lacks writes from index %d on that were saved before it began (%v)", route, want[0].Index, err)
		}
		compared += len(want)
	}
	t.count("of the last writes before it, found in the backup", compared)
	t.rival(second)
	t.recovers(0)
}

// latest returns the last entries of a route's log.
func latest(ctx context.Context, route client.Route) ([]client.Entry, error) {
	const most = 200
	_, err := route.Sailing("never-opened").Seats(ctx)
	refusal, ok := errors.AsType[*client.Problem](err)
	if !ok || refusal.Code != client.ErrNoSuchSailing {
		return nil, fmt.Errorf("find the end of a log: %w", err)
	}
	return entries(ctx, route, max(refusal.Index, most)-most+1, most)
}

// entries returns n entries of a log, or as many as there are.
func entries(ctx context.Context, route client.Route, from uint64, n int) (list []client.Entry, err error) {
	for e, err := range route.Log(ctx, from) {
		if err != nil {
			return list, err
		}
		list = append(list, e)
		if len(list) == n {
			break
		}
	}
	return list, nil
}

// rival has a second cluster take writes and hold elections. Whatever of that the
// first one hears is also in its history, where the checker finds it.
func (t *trial) rival(second *spawn.Cluster) {
	original, copied := t.clientOf(t.own), t.clientOf(second)
	sailing := "test-" + rand.Text()
	for _, r := range t.routes() {
		t.do(func() error {
			_, err := copied.Route(r.Route).Sailing(sailing).Open(t.ctx, 8)
			return err
		})
	}
	t.do(func() error {
		target, err := bench.Own(t.ctx, second)
		if err != nil {
			return err
		}
		workers, err := target.Processes(t.ctx, admin.KindWorker)
		if err != nil {
			return err
		}
		_, err = target.Signal(t.ctx, admin.Signal{Signal: "KILL"}, ids(workers)...)
		return err
	})
	t.kill(t.leaders())
	t.promise(t.probe("every route writes, beside the copy", 0, nil))
	t.lasting(t.Outage)
	for _, r := range t.routes() {
		if t.err != nil {
			return
		}
		_, err := original.Route(r.Route).Sailing(sailing).Seats(t.ctx)
		t.do(t.ctx.Err)
		if !errors.Is(err, client.ErrNoSuchSailing) {
			t.fail(check.Linearizable, "a sailing was opened on the copy of %s, and the original does not deny it (%v)", r.Route, err)
		}
	}
}

// beside runs a second cluster in dir, on the first one's mailbox servers, until the
// trial heals. It has none of the first one's outside stores, but those that the flags name.
func (t *trial) beside(dir string, stores ...string) (second *spawn.Cluster) {
	t.do(func() error {
		card, err := datadir.ReadCard(t.own.Dir)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(t.own.Flags, func(flag string) bool { return strings.HasPrefix(flag, "--cluster=") }) {
			return skip("a second cluster would need a cluster file of its own")
		}
		o := spawn.Options{Program: t.own.Program, Dir: dir, Flags: slices.Clone(t.own.Flags), Env: slices.Clone(t.own.Env)}
		o.Flags = append(slices.DeleteFunc(o.Flags, func(flag string) bool { return strings.HasPrefix(flag, storeFlag) }), stores...)
		if card.Mail.Servers[0].Host != "" { // they are the cluster's own
			if t.own.CA() != "" {
				return skip("with --tls, the cluster's own mailbox servers cannot be given as --nats")
			}
			keys, err := keyring.Read(card.SecretFile, false)
			if err != nil {
				return err
			}
			o.Flags, o.Env = append(o.Flags, "--mailboxes=0"), append(o.Env, "MAYFLY_NATS_TOKEN="+keys.Link("mail").Token)
			for _, server := range card.Mail.Servers {
				o.Flags = append(o.Flags, "--nats="+server.URL)
			}
		}
		ctx, cancel := context.WithTimeout(t.ctx, rebuild)
		defer cancel()
		second, err = spawn.Start(ctx, o)
		return err
	})
	t.later(func(context.Context) error { return second.Stop() })
	return second
}

// scratch returns a folder that lasts until the trial heals.
func (t *trial) scratch() (dir string) {
	t.do(func() (err error) {
		dir, err = os.MkdirTemp("", "mayfly-copy-")
		return err
	})
	t.later(func(context.Context) error { return os.RemoveAll(dir) })
	return dir
}

// mayfly runs a command of the cluster's program.
func (t *trial) mayfly(args ...string) {
	t.do(func() error {
		cmd := exec.CommandContext(t.ctx, t.own.Program, args...)
		cmd.Env = append(cmd.Environ(), t.own.Env...)
		out, err := cmd.CombinedOutput()
		if err != nil {
			return fmt.Errorf("mayfly %s: %w: %s", args[0], err, out)
		}
		return nil
	})
}

// clientOf returns a client that lasts until the trial heals.
func (t *trial) clientOf(c *spawn.Cluster) (api *client.Client) {
	t.do(func() error {
		tls, err := auth.Security{CA: c.CA()}.ClientTLS()
		if err != nil {
			return err
		}
		api, err = client.New(client.Config{
			Gateways: []string{c.URL()}, Token: t.target.BookingSecurity.Token,
			HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: tls}},
		})
		return err
	})
	t.later(func(context.Context) error { api.Close(); return nil })
	return api
}
