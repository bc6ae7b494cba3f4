package natsbox

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/verify/linktest"
)

// Bug K134.
func TestALinkThatIsCutAsItOpensIsSoonDialledAgain(t *testing.T) {
	t.Parallel()
	linktest.Run(t, func(network *linktest.Network) {
		cfg, _ := servers(t, 1, keyring.New(keyring.NewSecret(), true).Link("mail"))
		cfg.Servers[0].URL = network.CutFirst(cfg.Servers[0].URL, false)
		began := time.Now()
		listen(t, dial(t, cfg), bob)
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("it is connected after %v", took)
		}
	})
}
