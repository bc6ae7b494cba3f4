//go:build !linux

package port

import "net"

// hold does nothing: elsewhere, a bound socket would keep the server out too.
func hold(*net.TCPAddr) (release func()) { return func() {} }
