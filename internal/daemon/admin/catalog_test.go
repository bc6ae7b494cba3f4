package admin

import (
	"net/http"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// No keeper has the catalog while they are down, or for a moment while one hands it to another.
func TestTheCatalogIsDescribedWhileNoKeeperReportsOnIt(t *testing.T) {
	m := newMockup(t, 1, 1)
	for name, port := range m.ports {
		if !strings.HasSuffix(name, "+0") {
			port.Close()
		}
	}
	w := m.get("/v1/routes/" + group.Catalog.Name)
	if r := decode[Route](t, w); w.Code != http.StatusOK || r.Route != group.Catalog.Name || r.Serving || r.Trouble != unreported {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}
