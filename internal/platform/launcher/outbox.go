package launcher

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"sync"

	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

// A sender carries the news of exits.
type sender interface {
	mailbox.Sender
	// follow has it use the mailbox servers that a worker's payload names.
	follow(config json.RawMessage)
}

// An outbox uses the mailbox servers of the latest worker. If they were in the launcher's
// own Config, a change to them would restart it, and so kill all its workers.
type outbox struct {
	mu     sync.Mutex
	config json.RawMessage
	post   *natsbox.Post // nil at first
}

func (o *outbox) follow(config json.RawMessage) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if bytes.Equal(config, o.config) {
		return
	}
	o.config = config
	post, err := dial(config)
	if err != nil {
		slog.Warn("a payload names no mailbox servers that can be used", "err", err)
		return
	}
	if o.post != nil {
		go o.post.Close()
	}
	o.post = post
}

func dial(config json.RawMessage) (*natsbox.Post, error) {
	var cfg natsbox.Config
	if err := json.Unmarshal(config, &cfg); err != nil {
		return nil, err
	}
	return natsbox.Dial(cfg)
}

func (o *outbox) Send(to mailbox.Address, letter []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.post != nil {
		o.post.Send(to, letter)
	}
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.post != nil {
		o.post.Close()
	}
}
