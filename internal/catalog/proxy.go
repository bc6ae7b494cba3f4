package catalog

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox"
)

// A library client may not write to the shards, so the keepers publish for it.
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

// PublishForOthers answers each [AskToPublish], until stop is called.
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

// AskToPublish is [Client.Publish] for a library client.
func AskToPublish(ctx context.Context, post mailbox.Post) error {
	name := make([]byte, askerBytes)
	rand.Read(name)
	answered, hear := context.WithCancel(context.Background())
	defer hear()
	defer post.Listen(askerAt(name), func([]byte) { hear() })()
	for {
		post.Send(proxies, name)
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errUnpublished, ctx.Err())
		case <-answered.Done():
			return nil
		case <-time.After(askEvery):
		}
	}
}
