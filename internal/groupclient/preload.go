package groupclient

import (
	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// By the time that a reply comes, its call and its caller have left the processor's cache. To follow their pointers one
// at a time would take a third of a gateway's time. So a turn's replies are taken in batches, whose memory is asked for
// together, a pointer further each time. Nothing here changes anything. See journal/decisions/gateway-cost.md.

// preloaded is how many calls or replies make a batch.
const preloaded = 16

// preloadReplies asks for what those of a batch will need.
func (c *Core) preloadReplies(replies []mail.Reply) {
	var calls [preloaded]*call
	for i := range replies {
		calls[i] = c.calls[replies[i].Serial]
		memory.Preload(calls[i])
		memory.Preload(c.groups[replies[i].Group])
	}
	for depth, more := 0, true; more; depth++ {
		more = false
		for i, k := range calls[:len(replies)] {
			if k != nil && k.preload(depth) {
				more = true
			} else {
				calls[i] = nil
			}
		}
	}
}

func (k *call) preload(depth int) (more bool) {
	if depth == 0 {
		memory.PreloadFunc(k.done)
		memory.PreloadList(k.Body)
	}
	if k.Verb == mail.Tail {
		return (*k.to.stream(k.Feed)).preload(depth)
	}
	return k.Caller != nil && k.Caller.Preload(depth)
}

// Preload implements [memory.Chain]. It goes on to the first caller.
func (s *sharedRead) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(s)
		return true
	case 1:
		memory.PreloadFunc(s.callers[0])
	}
	return s.first != nil && s.first.Preload(depth-1)
}

func (s *stream) preload(depth int) (more bool) {
	switch {
	case depth == 0:
		memory.Preload(s)
		return s != nil
	case len(s.waiters) == 0:
		return false
	case depth == 1:
		memory.PreloadList(s.waiters)
		memory.PreloadEnd(s.spare, 1)
		memory.PreloadList(s.pages[:min(len(s.pages), 2)])
		memory.PreloadEnd(s.pages, 1)
		return true
	case depth == 2:
		memory.Preload(s.waiters[0])
		return true
	}
	w := s.waiters[0]
	if depth == 3 {
		memory.PreloadFunc(w.take)
	}
	return w.caller != nil && w.caller.Preload(depth-3)
}

// preloadCalls asks for what a batch of new calls will need.
func (c *Core) preloadCalls(calls []dispatched) {
	for i := range calls {
		memory.Preload(c.groups[calls[i].to.ID])
	}
	for _, k := range c.spareCalls[max(len(c.spareCalls)-len(calls), 0):] {
		memory.Preload(k)
	}
}
