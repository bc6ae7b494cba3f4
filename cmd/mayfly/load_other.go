//go:build !linux

package main

import (
	"github.com/spf13/cobra"

	"github.com/ferrybook/mayfly/internal/base/linux"
)

func loadCommands() []*cobra.Command {
	return []*cobra.Command{{
		Use: "bench", Aliases: []string{"chaos"}, Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return linux.ErrOnly },
	}}
}
