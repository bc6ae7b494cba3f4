package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestCompletionSendsNoTokenToTheUsualAdminPort(t *testing.T) {
	usual := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Error("whoever has the port is sent the admin token")
		}
		io.WriteString(w, `{"routes":[{"route":"route-7"},{"route":"\u001b[2J"}]}`)
	}))
	defer usual.Close()
	t.Setenv("MAYFLY_ADMIN_TOKEN", "admin")
	if got := routeNames(t.Context(), usual.Listener.Addr().String()); !slices.Equal(got, []string{"route-7"}) {
		t.Errorf("it offers %q", got)
	}
}
