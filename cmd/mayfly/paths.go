package main

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrybook/mayfly/internal/base/s3url"
)

// remoteForm matches the start of a URL, and of a place on another host as scp names it. To the system each is a relative path.
// The colons of a time of day do not count.
var remoteForm, timeOfDay = regexp.MustCompile(`^[^/]+:`), regexp.MustCompile(`\d(:[0-5]\d)+(\D|$)`)

// checkPath refuses a path that is meant for somewhere else.
func checkPath(path string) error {
	//guard:no-url-is-taken-for-a-path false
	if remoteForm.MatchString(timeOfDay.ReplaceAllString(path, "0$2")) {
		return errors.New("want a path on this machine, and not a URL or another host's: copy the files there or back yourself. A local name with a colon needs ./ before it")
	}
	return nil
}

// pathArguments matches the usage line of a command whose arguments are paths.
var pathArguments = regexp.MustCompile(`\b(FOLDER|SERIES|FILE)\b`)

// checkPathArguments has a command refuse URLs, if its usage line says that its arguments are paths. One that says URL takes a bucket's too.
func checkPathArguments(cmd *cobra.Command) {
	if !pathArguments.MatchString(cmd.Use) {
		return
	}
	cmd.Args = cobra.MatchAll(cmd.Args, func(_ *cobra.Command, args []string) error {
		for _, arg := range args {
			if s3url.Is(arg) && strings.Contains(cmd.Use, "URL") {
				continue
			}
			if err := checkPath(arg); err != nil {
				return err
			}
		}
		return nil
	})
}

// takesPath reports whether the help of a flag calls its value a path.
func takesPath(f *pflag.Flag) bool {
	name, _ := pflag.UnquoteUsage(f)
	return slices.Contains([]string{"folder", "file", "program"}, name)
}

type localPath struct{ pflag.Value }

func (v localPath) Set(typed string) error {
	if err := checkPath(typed); err != nil {
		return err
	}
	return v.Value.Set(typed)
}
