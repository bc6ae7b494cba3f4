package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/ferrybook/api"
	"github.com/ferrybook/mayfly/internal/base/linux"
	"github.com/ferrybook/mayfly/internal/base/logs"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/base/vmclock"
	"github.com/ferrybook/mayfly/internal/daemon"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/supervisor"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

func upCommand() *cobra.Command {
	var s daemon.Settings
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster, or this machine's part of one",
		Long: `Run store shards, mailbox servers, launchers, keepers and gateways until
interrupted, and restart any that die. Started again on the same folder, it
carries on. It founds no cluster unasked: a lone machine needs "mayfly init --data"
first, and machines with a cluster file wait for "mayfly init".

With --join and the cluster's --secret-file, an empty machine adds itself to a
running cluster. Its folder then remembers the cluster, with or without the flags.

With MAYFLY_TOKEN set, the booking API needs that bearer token, and with
MAYFLY_ADMIN_TOKEN the admin API. Without them they listen on loopback only.
MAYFLY_TOKEN_FILE and MAYFLY_ADMIN_TOKEN_FILE name files of tokens instead, one
on each line. Those, and --tls-cert, are reloaded when they change.`,
		Example: "  mayfly init --data data    # once\n  mayfly up --data data --routes 20\n  mayfly up --cluster cluster.toml\n  mayfly up --join db1:8081 --secret-file secret",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := linux.Require(); err != nil {
				return err
			}
			if err := s.Complete(cmd.Flags()); err != nil {
				return err
			}
			os.Setenv(invocation.EnvLogLevel, s.LogLevel.String())
			logAs("up")
			logs.NeverWait()
			cmd.SetContext(supervisor.AsService(cmd.Context(), "certificates, token files and the cluster file's machines are reloaded whenever they change; other settings take a restart"))
			out, began := logs.NonBlocking(cmd.OutOrStdout()), time.Now()
			err := daemon.Up(cmd.Context(), s, daemon.Events{
				Started: func(info daemon.Info) { announce(out, info) },
				Founded: func(id string, from stamp.Origin) { announceFounding(out, id, from) },
				Ready: func(info daemon.Info) {
					fmt.Fprintf(out, "Ready after %.1f s: every route can be served.\n", time.Since(began).Seconds())
					if s.Demo {
						if err := bookFirstSeat(cmd.Context(), out, info); err != nil {
							cmd.PrintErrln("mayfly: the first booking failed:", err)
						}
					}
				},
			})
			if errors.Is(err, daemon.ErrRestored) {
				return startAfresh()
			}
			return err
		},
	}
	s.Bind(cmd.Flags())
	// --demo gives a first try something to look at; there is no gain to measure. It is off because it books real seats, and
	// lets the live page kill workers. Turn it on only to try Mayfly, as `make run` does. See
	// journal/decisions/live-page.md.
	cmd.Flags().BoolVar(&s.Demo, "demo", false, "once ready, open a sailing and book a first seat on it, and let the live page book more and kill workers")
	cmd.MarkFlagDirname("data")
	cmd.MarkFlagFilename("cluster", "toml")
	return cmd
}

// startAfresh runs the same command in this process.
func startAfresh() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

func announce(w io.Writer, info daemon.Info) {
	counts := map[topology.Kind]int{}
	for _, s := range info.Servers {
		counts[s.Kind]++
	}
	var parts []string
	for _, k := range topology.Kinds {
		if counts[k] > 0 {
			parts = append(parts, fmt.Sprintf("%s ×%d", k, counts[k]))
		}
	}
	where := info.Host
	if info.Machines > 1 {
		where += fmt.Sprintf(", one of %d machines", info.Machines)
	}
	fmt.Fprintf(w, "Mayfly is starting on %s: %s\n", where, strings.Join(parts, ", "))
	if info.Listen != "" {
		fmt.Fprintf(w, "  API       %s\n", info.Listen)
	}
	fmt.Fprintf(w, "  admin     %s (open it in a browser)\n  data      %s\n", info.Admin, info.Data)
	if len(info.Injected) > 0 {
		fmt.Fprintf(w, "  injects   %s\n", strings.Join(info.Injected, " "))
	}
}

// serveCommand is how `up` starts each of its servers.
func serveCommand() *cobra.Command {
	var parent int
	cmd := &cobra.Command{
		Use:    "serve ID",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			supervisor.AsChild()
			vmclock.Arm()
			logAs(args[0])
			// An `up` of 0.3.0 or earlier starts its servers from a file, which may have been replaced.
			if err := protocol.Check("the running `up`", parent); err != nil {
				return err
			}
			kind, _, _ := strings.Cut(args[0], "-")
			if err := daemon.Serve(cmd.Context(), topology.Kind(kind), cmd.InOrStdin(), api.Served()); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&parent, "protocol", 0, "the protocol of the program that starts this one")
	return cmd
}

func logAs(process string) {
	level := slog.LevelWarn
	level.UnmarshalText([]byte(os.Getenv(invocation.EnvLogLevel))) // unset leaves the default
	slog.SetDefault(slog.New(slog.NewTextHandler(logs.Stderr, &slog.HandlerOptions{Level: level})).With("process", process))
}

func secretCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "secret FILE",
		Short: "Make the secret that a cluster's machines share",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			f, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = f.Write(keyring.NewSecret())
			return errors.Join(err, f.Close())
		},
	}
}
