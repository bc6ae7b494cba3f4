package rawapi_test

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/rawapi"
)

// The gateway's own tests show that a call needs its endpoint's right.
func TestOnlyTheRightToCommandCanWrite(t *testing.T) {
	for _, e := range rawapi.Endpoints {
		want := auth.Command
		switch {
		case e.Entry != nil, e.Change != nil:
			want = auth.History
		case e.Reads || e.Method == "GET":
			want = auth.Query
		}
		if e.Needs != want {
			t.Errorf("%s %s needs %q, want %q", e.Method, e.Path, e.Needs, want)
		}
	}
}
