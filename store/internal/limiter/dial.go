package limiter

import (
	"net"
	"time"

	"github.com/ferrybook/mayfly/internal/base/lan"
)

// deadAfter is how long a server's kernel may acknowledge nothing.
const deadAfter = 3 * time.Second

// Dialer returns the dialer for a limiter's calls. Since those are not cancelled,
// a dead connection would otherwise keep its place for all of maxRun.
func Dialer() *net.Dialer { return lan.Dialer(deadAfter) }
