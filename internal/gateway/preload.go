package gateway

import "github.com/ferrybook/mayfly/internal/base/memory"

// These are each a [memory.Chain], of what a request or its answer will need. The poller or the group client follows them
// while it has the connection or the call, and they read only what stays the same for so long.

func (p *plainConn) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(p)
	case 1:
		p.call.preload()
		memory.Preload(p.conn)
	case 2:
		if p.to == nil { // a request has come
			memory.Preload(p.ticket)
		} else {
			memory.Preload(p.socket)
		}
	}
	return depth < 2
}

func (x *streamed) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(x)
	case 1:
		x.call.preload()
		memory.Preload(x.stream)
	}
	return depth < 1
}

func (c *call) preload() {
	if c.to != nil {
		memory.Preload(&c.to.busy)
	}
}

func (t *taker) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(t)
	case 1:
		memory.Preload(t.watcher)
	case 2:
		memory.Preload(t.watcher.Route)
		memory.Preload(t.watcher.stream)
	case 3:
		memory.Preload(&t.watcher.busy)
	}
	return depth < 3
}
