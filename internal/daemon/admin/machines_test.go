package admin

import (
	"strings"
	"testing"
)

func TestTheTableNamesStateMachinesOnlyIfThereAreSeveral(t *testing.T) {
	for other, named := range map[string]bool{"locks": true, "kv": false} {
		var text strings.Builder
		Routes{Routes: []Route{{Route: "a", Machine: "kv", Serving: true}, {Route: "b", Machine: other, Serving: true}}}.WriteTable(&text)
		if got := text.String(); strings.Contains(got, "STATE MACHINE") != named || strings.Contains(got, other) != named {
			t.Errorf("with kv and %s:\n%s", other, got)
		}
	}
}
