package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryNumberIsReadAsDecimal(t *testing.T) {
	numbers := 0
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if kind := f.Value.Type(); !strings.Contains(kind, "int") && !strings.Contains(kind, "float") {
				return
			}
			numbers++
			err := f.Value.Set("010")
			if got := strings.Trim(f.Value.String(), "[]"); err != nil || got != "10" && got != "" { // one that is passed on to `up` keeps nothing
				t.Errorf("%s --%s 010 is %s: %v", cmd.Name(), f.Name, f.Value, err)
			}
			if err := f.Value.Set("auto"); (err == nil) != (f.Name == "nodes-per-worker") {
				t.Errorf("%s --%s auto: %v", cmd.Name(), f.Name, err)
			}
			for _, typed := range []string{"0x10", "0b1", "0_10", "NaN", "inf", ""} {
				if f.Value.Set(typed) == nil {
					t.Errorf("%s --%s %q is %s", cmd.Name(), f.Name, typed, f.Value)
				}
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	if visit(rootCommand()); numbers < 30 {
		t.Errorf("only %d flags take a number", numbers)
	}
}
