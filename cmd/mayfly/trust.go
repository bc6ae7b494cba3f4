package main

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

func trustDisksCommand() *cobra.Command {
	var port adminPort
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "trust-disks [--dry-run]",
		Short: "Let routes go on after a restart, without shards that are dead or full",
		Long: `A disk that has restarted may be an old one. So after a power cut, or a restart beside
two dead machines, a route waits for all its shards: one that is silent or full may
have the only copy of a write. This command says that the disks which answer have not
gone back, and lets the routes go on without the others.

If that is true, nothing is lost, and the others may return at any time. If a disk has
been reverted to a snapshot, has failed over to a copy that lags, or has lost writes
that it had synced, acknowledged writes may be lost for good, and seats sold twice.

It covers the shards that are silent or full now, and each disk until its shard next
restarts. It fails and changes nothing if no route needs it, or if it cannot help:
most of a route's records must answer, and be neither empty nor damaged.
The admin port's token, if it has one, is taken from MAYFLY_ADMIN_TOKEN.`,
		Example: "  mayfly trust-disks --dry-run\n  mayfly trust-disks --admin db1.example.com:8081",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			method := http.MethodPost
			if dryRun {
				method = http.MethodGet
			}
			var t admin.Trust
			if err := port.callAndWait(cmd, method, admin.TrustPath, nil, &t); err != nil {
				return err
			}
			return printTrust(cmd.OutOrStdout(), t, dryRun)
		},
	}
	port.addFlags(cmd)
	// --dry-run shows the shards and the risk first; there is no figure to measure. It is off because the
	// command's name is the operator's word. Use it when in doubt. See journal/decisions/trust-disks.md.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say what it would do, and what that risks")
	return cmd
}

func printTrust(w io.Writer, t admin.Trust, dryRun bool) error {
	are, goOn := "are", "Going on"
	if dryRun {
		are, goOn = "would be", "Would go on"
	}
	fmt.Fprintf(w, "The disks of %s %s trusted until they restart.\n", strings.Join(t.Trusted, ", "), are)
	routes := someOf(t.Routes)
	if slices.Equal(t.Routes, []string{group.Catalog.Name}) {
		routes += ", and the routes that it then lists"
	}
	fmt.Fprintf(w, "%s without %s: %s.\n%s\n", goOn, strings.Join(t.Without, ", "), routes, t.Risk)
	if dryRun {
		fmt.Fprintln(w, "Nothing has been changed.")
	}
	if len(t.Stuck) > 0 {
		return fmt.Errorf("too few whole records answer for %s to go on: see `mayfly status`", someOf(t.Stuck))
	}
	return nil
}

func someOf(names []string) string {
	const most = 8
	switch {
	case len(names) == 0:
		return "no route"
	case len(names) <= most:
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
