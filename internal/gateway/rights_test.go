package gateway

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/ledger/ledgertest"
	"github.com/ferrybook/mayfly/internal/base/auth"
)

func TestATokenMakesOnlyTheCallsThatItMay(t *testing.T) {
	tokens := strings.Fields("all seats sell sell:r sell:other schedule log log:r* log:rr monitor admin stream-read:a/*")
	security := auth.Security{Token: "all"}
	for _, token := range tokens {
		security.Tokens += "name=n allow=" + token + " token=" + token + "\n"
	}
	ok := func(*Gateway, http.ResponseWriter, *http.Request) {}
	endpoints := slices.Concat(Bookings, []Endpoint{
		{Name: "new", Method: "GET", Path: "/v1/new", Serve: ok},
		{Name: "one", Method: "GET", Path: "/v1/one/{path...}", Serve: ok, Needs: auth.StreamRead},
		{Name: "every", Method: "GET", Path: "/v1/every", Serve: ok, Needs: auth.StreamRead},
		{Name: "list", Method: "GET", Path: "/v1/list", Serve: ok, Needs: auth.StreamRead, Lists: true},
	})
	inBothVersions(t, func(t *testing.T, http2 bool) {
		c := newCaller(t, New(endpoints, backendOf(ledgertest.New("r")), security, Limits{}), http2)
		for _, line := range []string{
			"GET routes/r/sailings seats sell sell:r schedule",
			"GET routes/r/sailings/s seats sell sell:r schedule",
			"PUT routes/r/sailings/s schedule",
			"DELETE routes/r/sailings/s schedule",
			"POST routes/r/sailings/s/bookings sell sell:r",
			"GET routes/r/sailings/s/bookings/b sell sell:r",
			"POST routes/r/sailings/s/bookings/b/sell sell sell:r",
			"POST routes/r/sailings/s/bookings/b/release sell sell:r",
			"POST routes/r/sailings/s/bookings/b/refund sell sell:r",
			"POST routes/r/sailings/s/bookings/b/extend sell sell:r",
			"POST routes/r/sailings/s/bookings/b/amend sell sell:r",
			"PATCH routes/r/sailings/s schedule",
			"POST routes/r/sailings/s/cancel schedule",
			"GET routes/r/sailings/s/bookings log log:r*",
			"GET availability?routes=r seats sell sell:r schedule",
			"GET availability?routes=r,other seats sell schedule",
			"GET routes/r/log log log:r*",
			"GET routes/%72r/log log log:r* log:rr",
			"GET new", "GET every", "GET one/ab", "GET one/b/a/x",
			"GET one/a/x stream-read:a/*",
			"GET list stream-read:a/*",
		} {
			words := strings.Fields(line + " all")
			for _, token := range tokens {
				resp := send(t, c, words[0], "/v1/"+words[1], "", "Authorization", "Bearer "+token)
				resp.Write(new(strings.Builder)) // so that the connection is used again
				if forbidden := resp.StatusCode == 403; forbidden == slices.Contains(words[2:], token) || resp.StatusCode == 401 {
					t.Errorf("%s with %s is forbidden: %t (%s)", words[:2], token, forbidden, resp.Status)
				}
			}
		}
	})
}

func TestARevokedTokensWatchesEndAndNoOthers(t *testing.T) {
	inBothVersions(t, func(t *testing.T, http2 bool) {
		file := filepath.Join(t.TempDir(), "tokens")
		os.WriteFile(file, []byte("name=o allow=all token=old\nname=n allow=all token=new"), 0o600)
		c := newCaller(t, New(Bookings, backendOf(ledgertest.New("r")), auth.Security{Token: "old", TokenFile: file}, Limits{}), http2)
		open := func(sailing string) {
			send(t, c, "PUT", "/v1/routes/r/sailings/"+sailing, `{"seats":5}`, "Authorization", "Bearer new", "Idempotency-Key", "k")
		}
		open("first")
		watch := func(path, token string) func() (string, string) {
			next := watching(t, c, path, "Authorization", "Bearer "+token)
			next()
			return next
		}
		log, seats, kept := watch("log", "old"), watch("sailings/first", "old"), watch("log", "new")
		os.WriteFile(file, []byte("name=n allow=all token=new"), 0o600)
		for _, next := range []func() (string, string){log, seats} {
			if _, data := next(); data != "" {
				t.Errorf("a revoked token is sent %s", data)
			}
		}
		open("second")
		if _, data := kept(); !strings.Contains(data, "second") {
			t.Errorf("the token that is kept is sent %q", data)
		}
	})
}
