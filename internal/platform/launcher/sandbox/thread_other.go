//go:build !linux

package sandbox

import "github.com/ferrybook/mayfly/internal/base/linux"

// Go is never reached, since `up` refuses to start.
func Go(Veil, func()) Enforced { panic(linux.ErrOnly) }
