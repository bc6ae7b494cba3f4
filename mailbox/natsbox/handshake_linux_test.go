package natsbox

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/cluster/keyring"
	"github.com/ferrybook/mayfly/internal/verify/linktest"
)

// Bug K134.
func TestALinkThatIsCutAsItOpensIsSoonDialledAgain(t *testing.T) {
	t.Parallel()
	cfg, _ := servers(t, 1, keyring.New(keyring.NewSecret(), true).Link("mail"))
	for _, acknowledged := range []bool{false, true} {
		cut := cfg
		cut.Servers = []Server{{URL: linktest.CutFirst(t, cfg.Servers[0].URL, acknowledged)}}
		began := time.Now()
		listen(t, dial(t, cut), bob)
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("acknowledged %t: it is connected after %v", acknowledged, took)
		}
	}
}
