package h2

// A client that makes tens of thousands of calls a second spends much of its time in waking its
// connections' goroutines. With a Watched socket, its own threads can do their work instead.

// A Watched socket is one that its owner looks after, and not the runtime.
type Watched interface {
	// Drive runs the connection's reader, in place of a goroutine. It does not wait for that to return.
	Drive(read func())
	// Offer writes as much as it can without waiting.
	Offer([]byte) int
}

// Gather holds back the requests that are sent until Flush, so that they share a write.
// It does nothing unless the socket is Watched.
func (client *Client) Gather() {
	if _, ok := client.c.socket.(Watched); ok {
		client.c.gathering.Store(true)
	}
}

// Flush writes what has been gathered. It never waits: whatever the socket does not take is left to the writer.
func (client *Client) Flush() {
	c := &client.c
	if !c.gathering.Swap(false) {
		return
	}
	c.mu.Lock()
	defer c.unlock()
	if len(c.out) > 0 && c.writing == 0 && c.err == nil {
		n := c.socket.(Watched).Offer(c.out)
		c.out = c.out[:copy(c.out, c.out[n:])]
		c.room.Signal()
		c.resume()
	}
}
