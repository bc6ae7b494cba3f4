package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

func drainCommand() *cobra.Command {
	var port adminPort
	var undo, detach bool
	cmd := &cobra.Command{
		Use:   "drain [SHARD | MACHINE]",
		Short: "Move every record off a shard or a machine, dead or alive",
		Long: `Moves the records to other shards while their routes serve, and shows the progress.
Nothing new is put there. When it ends, the disks can be thrown away. A machine has
then left the cluster. With no argument it lists the shards and their records.

The cluster does the work, so this command can be interrupted, and repeated.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly drain store-7\n  mayfly drain 10.0.0.12 --admin 10.0.0.1:8081\n  mayfly drain store-7 --undo",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d := drain{adminPort: &port, out: cmd.OutOrStdout()}
			switch {
			case len(args) == 0 && (undo || detach):
				return errors.New("name a shard, such as store-7, or a machine")
			case len(args) == 0:
				var view admin.Shards
				if err := d.ask(cmd.Context(), http.MethodGet, admin.ShardsPath, &view); err != nil {
					return err
				}
				return view.WriteTable(d.out)
			}
			if d.target = text.Trim(args[0]); undo {
				return d.undo(cmd.Context())
			}
			if err := d.ask(cmd.Context(), http.MethodPut, d.path(), nil); err != nil {
				return err
			}
			if detach {
				_, err := fmt.Fprintf(d.out, "%s is draining. `mayfly drain` shows how far it has come.\n", d.target)
				return err
			}
			return d.await(cmd.Context())
		},
	}
	port.addFlags(cmd)
	// These two have no gain to measure. --undo keeps a shard in use after all, and is off because the command is for
	// draining. --detach frees a script that starts several drains, and is off because only the drain's end says that the
	// disk may go. See journal/decisions/healing.md.
	cmd.Flags().BoolVar(&undo, "undo", false, "call the drain off, so that it is given records again")
	cmd.Flags().BoolVar(&detach, "detach", false, "begin the drain, and do not wait for it")
	return cmd
}

// A drain is one run of that command.
type drain struct {
	*adminPort
	out    io.Writer
	target string
}

func (d drain) ofShard() bool { return topology.IsID(topology.Store, d.target) }

func (d drain) path() string {
	if d.ofShard() {
		return admin.ShardsPath + "/" + d.target + "/drain"
	}
	return "/v1/machines/" + url.PathEscape(d.target) + "/drain"
}

func (d drain) ask(ctx context.Context, method, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	return d.call(ctx, method, path, nil, answer)
}

func (d drain) undo(ctx context.Context) error {
	if err := d.ask(ctx, http.MethodDelete, d.path(), nil); err != nil {
		return err
	}
	_, err := fmt.Fprintf(d.out, "%s is not draining, and will be given its share of the records.\n", d.target)
	return err
}

// await prints each change, until the drain has ended.
func (d drain) await(ctx context.Context) error {
	const giveUpAfter = time.Minute // without an answer
	began, heard, last := time.Now(), time.Now(), ""
	for ; ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
		line, ended, err := d.progress(ctx)
		if p, ok := errors.AsType[*httpjson.Problem](err); ok && p.Code == admin.MachineGone && strings.HasPrefix(p.Detail, d.target+": ") {
			line, ended, err = d.target+hasLeft, true, nil // it is the machine that was asked
		}
		switch {
		case errors.Is(err, errCalledOff):
			return err
		case err != nil && time.Since(heard) > giveUpAfter:
			return fmt.Errorf("the drain goes on, but its progress is not known: %w", err)
		case err != nil:
			continue
		case line != last:
			fmt.Fprintf(d.out, "%4.0fs  %s\n", time.Since(began).Seconds(), line)
		}
		if heard, last = time.Now(), line; ended {
			return nil
		}
	}
	return fmt.Errorf("the drain goes on: `mayfly drain %s --undo` calls it off", d.target)
}

const hasLeft = " has left the cluster, and can be turned off for good."

var errCalledOff = errors.New("someone has called the drain off")

func (d drain) progress(ctx context.Context) (line string, ended bool, _ error) {
	var view admin.Shards
	if err := d.ask(ctx, http.MethodGet, admin.ShardsPath, &view); err != nil {
		return "", false, err
	}
	left := 0
	for _, s := range view.Shards {
		if s.ID == d.target || !d.ofShard() && s.Host == d.target {
			if left += s.Records; !s.Draining {
				return "", false, errCalledOff
			}
		}
	}
	switch {
	case left > 0:
		return strings.TrimSuffix(fmt.Sprintf("records left on %s: %d; %s", d.target, left, view.Waiting), "; "), false, nil
	case d.ofShard():
		return d.target + " is empty, and its disk can be thrown away.", true, nil
	}
	var list admin.Machines
	err := d.ask(ctx, http.MethodGet, admin.MachinesPath, &list)
	for _, m := range list.Machines {
		if m.Host == d.target && m.State != admin.MachineGone {
			return fmt.Sprintf("%s has no records, and is %s; workers left: %d", d.target, m.State, m.Workers), false, nil
		}
	}
	return d.target + hasLeft, true, err
}
