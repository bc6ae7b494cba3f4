package catalog

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"sync/atomic"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox"
)

// A library client needs only the mailbox servers. If it cannot reach the shards, the keepers publish for it.
// Its letter is a random name, and the answer is a letter to that name, from a [Client.Publish] that began after it had come.

const (
	askEvery      = time.Second
	proxyPatience = 10 * time.Second
	askerBytes    = 16
)

var proxies = mailbox.Address{Lane: group.Catalog.Crew.Lane(), Name: "publish"}

func askerAt(name []byte) mailbox.Address {
	return mailbox.Address{Lane: proxies.Lane, Name: "published-" + hex.EncodeToString(name)}
}

// PublishForOthers answers each [Publisher] that asks, until stop is called.
func (c *Client) PublishForOthers(ctx context.Context, post mailbox.Post) (stop func()) {
	return post.Listen(mailbox.Address{Lane: mailbox.AnyLane, Name: proxies.Name}, func(name []byte) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, proxyPatience)
			defer cancel()
			if len(name) == askerBytes && c.Publish(ctx) == nil {
				post.Send(askerAt(name), name)
			}
		}()
	})
}

// A Publisher publishes for a client that may be unable to reach the shards.
type Publisher struct {
	Client *Client
	Post   mailbox.Post

	proxied atomic.Bool // a keeper was the quicker last time
}

// Publish is [Client.Publish], but also asks the keepers if that is slow.
func (p *Publisher) Publish(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := make(chan error, 1)
	go func() { own <- p.Client.Publish(ctx) }()
	if !p.proxied.Load() {
		select {
		case err := <-own:
			return err
		case <-time.After(askEvery):
		}
	}
	name := make([]byte, askerBytes)
	rand.Read(name)
	answered, hear := context.WithCancel(context.Background())
	defer hear()
	defer p.Post.Listen(askerAt(name), func([]byte) { hear() })()
	for {
		p.Post.Send(proxies, name)
		select {
		case err := <-own:
			p.proxied.Store(false)
			return err
		case <-answered.Done():
			p.proxied.Store(true)
			return nil
		case <-time.After(askEvery):
		}
	}
}
