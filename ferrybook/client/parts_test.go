package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

func TestEachPartOfAFeedBeginsAtItsOwnGateway(t *testing.T) {
	const parts = 8
	var cfg client.Config
	for i := range parts {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/x-ndjson")
			io.WriteString(w, `{"route":"`+strconv.Itoa(i)+`","deleted":true}`+"\n")
		}))
		defer s.Close()
		cfg.Gateways = append(cfg.Gateways, s.URL)
	}
	served := map[string]bool{}
	for part := range parts {
		c, err := client.New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		for u, err := range c.Follow(t.Context(), client.Feed{Part: part, Parts: parts}) {
			if err != nil {
				t.Fatal(err)
			}
			served[u.Route] = true
			break
		}
		c.Close()
	}
	if len(served) != parts {
		t.Errorf("only these gateways have a part: %v", served)
	}
}
