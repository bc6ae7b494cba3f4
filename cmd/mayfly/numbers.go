package main

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/xhit/go-str2duration/v2"
)

// readAsTyped has every flag under cmd read numbers and paths as people mean them, and so the cluster file too.
func readAsTyped(cmd *cobra.Command) {
	checkPathArguments(cmd)
	cmd.Flags().VisitAll(readFlagAsTyped)
	for _, sub := range cmd.Commands() {
		readAsTyped(sub)
	}
}

// readFlagAsTyped makes a flag's number decimal, lets its duration have days and weeks, and keeps its path local.
func readFlagAsTyped(f *pflag.Flag) {
	if takesPath(f) {
		f.Value = localPath{f.Value}
	}
	switch f.Value.Type() {
	case "duration":
		f.Value = longDuration{f.Value}
		f.DefValue = f.Value.String()
	case "int", "int64", "uint64", "float64":
		f.Value = decimal{f.Value}
	}
}

// A decimal is a number in which a leading zero means nothing. pflag would take it for octal.
type decimal struct{ pflag.Value }

var decimalForm = regexp.MustCompile(`^(?:\+|(-))?0*([\d.]+(?:[eE][-+]?\d+)?)$`)

func (v decimal) Set(typed string) error {
	if typed = strings.TrimSpace(typed); typed == "auto" { // the flag knows whether it takes that
		return v.Value.Set(typed)
	}
	m := decimalForm.FindStringSubmatch(typed)
	if m == nil {
		return errors.New("want a decimal number, with no separator between thousands")
	}
	return v.Value.Set(m[1] + m[2])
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
