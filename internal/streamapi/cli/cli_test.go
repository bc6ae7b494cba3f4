package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/streamapi/client"
)

func TestTailPrintsAMessageAsDeepAsAnAppendMayBe(t *testing.T) {
	deep := strings.Repeat(`{"a":`, 10_000) + "1" + strings.Repeat("}", 10_000)
	for page, want := range map[string]string{"[]": "", `[1,",]",` + deep + `,[],-2.5]`: "1\n\",]\"\n" + deep + "\n[]\n-2.5\n"} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Stream-Closed", "true")
			io.WriteString(w, page)
		}))
		defer gateway.Close()
		var out strings.Builder
		c := &client.Client{Gateways: func() []string { return []string{gateway.URL} }, Patience: time.Minute}
		if err := tail(t.Context(), c, "a", client.Beginning, false, &out); err != nil || out.String() != want {
			t.Errorf("tail has printed %.40q: %v", out.String(), err)
		}
	}
}
