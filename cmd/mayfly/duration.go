package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/xhit/go-str2duration/v2"
)

// allowDays lets every duration flag under cmd take days and weeks, and so the cluster file too.
func allowDays(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() == "duration" {
			f.Value = longDuration{f.Value}
			f.DefValue = f.Value.String()
		}
	})
	for _, sub := range cmd.Commands() {
		allowDays(sub)
	}
}

type longDuration struct{ pflag.Value }

func (v longDuration) Set(typed string) error {
	d, err := str2duration.ParseDuration(strings.TrimSpace(typed))
	if err != nil {
		return errors.New("want a number and its unit (ms, s, m, h, d or w), such as 90s, 1h30m or 7d")
	}
	return v.Value.Set(d.String())
}

// String spells zero so that the help shows no default for it.
func (v longDuration) String() string {
	if s := v.Value.String(); s != "0s" {
		return s
	}
	return "0"
}
