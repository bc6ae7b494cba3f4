//go:build linux && !amd64 && !arm64

package sandbox

import "errors"

func seccomp() error { return errors.ErrUnsupported }
