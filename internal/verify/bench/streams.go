package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/h2"
	"github.com/ferrybook/mayfly/internal/streamapi/client"
	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/check/streamcheck"
)

// A StreamWorkload is open-loop appends to streams, by producers that repeat each until it is decided.
type StreamWorkload struct {
	Streams   int     `json:"streams"`
	Rate      float64 `json:"rate"` // appends a second, each a request of its own
	Size      int     `json:"size"` // bytes in each, which do not compress
	Zipf      float64 `json:"zipf"`
	Followers int     `json:"followers"` // each follows a stream, by long polls
	Idle      int     `json:"idle"`      // further streams, which get one message at first and no more
}

const (
	serialSize = 8
	binaryType = "application/octet-stream"
	// One append in echoEvery is sent again once it has been answered, and there is a read for each readEvery.
	echoEvery, readEvery = 97, 100
	// mostWaiting bounds the appends in flight. Those that fall due beyond it are never sent, and wait for ever.
	mostWaiting = 100_000
	// streamPatience is how long calls get to end, once the load has.
	streamPatience = 30 * time.Second
	// offsetRoom is the length of the longest offset that the record of an append holds.
	offsetRoom = 64
)

// Check says what is wrong with the workload.
func (w StreamWorkload) Check() error {
	if w.Streams < 1 || !(w.Rate > 0) || w.Size < serialSize || w.Followers < 0 || w.Idle < 0 {
		return fmt.Errorf("--streams and --append-rate must be above 0, --append-size at least %d, and no count below 0", serialSize)
	}
	return nil
}

// A StreamLoad is a generator of that at work.
type StreamLoad struct {
	StreamWorkload
	target   *Target
	pool     *httpclient.Pool
	client   *client.Client
	gateways atomic.Pointer[[]string]
	prefix   string

	streams    []stream
	cumulative []float64 // of their shares
	lanes      [][]*[appendsAtOnce]appended

	start                     time.Time
	run, arriving, calling    context.Context
	stopArriving, stopCalling context.CancelFunc
	flows, calls, followers   sync.WaitGroup
	waiting                   atomic.Int64
	unsent                    atomic.Bool // a try has found no gateway
}

type stream struct {
	target string // its URL's path

	mu        sync.Mutex
	seen      streamcheck.Stream // but for the appends
	idle      []producer
	producers int
	readUpTo  string
}

// A producer has one append in flight at a time.
type producer struct{ id, seq int }

// appended is the record of one append. It has no pointers, since there are millions.
type appended struct {
	due, began, ended time.Duration
	stream            int32
	accepted, repeats uint8
	nextLength        uint8
	next              [offsetRoom]byte
}

// appendsAtOnce is for how many records room is made at a time.
const appendsAtOnce = 4096

// NewStreamLoad creates the streams. It must be finished.
func NewStreamLoad(ctx context.Context, t *Target, w StreamWorkload) (*StreamLoad, error) {
	if err := w.Check(); err != nil {
		return nil, err
	}
	tls, err := t.BookingSecurity.ClientTLS()
	if err != nil {
		return nil, err
	}
	l := &StreamLoad{
		StreamWorkload: w, target: t, run: ctx, pool: httpclient.New(t.Gateways, t.BookingSecurity, 2, 0), streams: make([]stream, w.Streams),
		prefix: "bench-" + strconv.FormatUint(rand.Uint64N(1<<40), 36) + "/",
	}
	l.point(t.Gateways)
	l.client = &client.Client{
		Gateways: func() []string { return *l.gateways.Load() }, Token: t.BookingSecurity.Token, Patience: streamPatience,
		HTTP: &http.Transport{TLSClientConfig: tls, MaxIdleConnsPerHost: 1024},
	}
	l.calling, l.stopCalling = context.WithCancel(ctx)
	l.arriving, l.stopArriving = context.WithCancel(l.calling)
	sum := 0.0
	for i, share := range zipf(w.Streams, w.Zipf) {
		s := &l.streams[i]
		s.seen.Path = l.prefix + strconv.Itoa(i)
		s.target, s.readUpTo = client.URLPath(s.seen.Path), streamcheck.Beginning
		sum += share
		l.cumulative = append(l.cumulative, sum)
	}
	if _, err = l.client.Create(ctx, l.streams[0].seen.Path, binaryType); err == nil { // which may make the groups
		err = l.create(w.Streams+w.Idle, 2048)
	}
	if err != nil {
		l.pool.Close()
		return nil, fmt.Errorf("create the streams: %w", err)
	}
	return l, nil
}

func (l *StreamLoad) point(addresses []string) {
	urls := slices.Clone(addresses)
	if l.target.BookingSecurity.CA != "" {
		for i := range urls {
			urls[i] = "https://" + urls[i]
		}
	}
	l.gateways.Store(&urls)
}

// create makes so many streams. Those beyond the busy ones get a message.
func (l *StreamLoad) create(count, atOnce int) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(l.calling)
	for range min(count, atOnce) {
		group.Go(func() (err error) {
			for i := int(next.Add(1) - 1); i < count && err == nil; i = int(next.Add(1) - 1) {
				r := httpclient.Request{Method: "PUT", Path: client.URLPath(l.prefix + strconv.Itoa(i)), Header: []h2.Field{{Name: "content-type", Value: binaryType}}}
				if i >= l.Streams {
					r.Body = l.message(nil, uint64(i))
				}
				for again, limit := true, time.Now().Add(streamPatience); again; {
					l.pool.Do(ctx, func() httpclient.Request { return r }, func(status int, body []byte, failed error) {
						again, err = undecided(status, failed), nil
						if again || status >= 300 {
							err = errors.Join(failed, fmt.Errorf("status %d: %s", status, body))
						}
					})
					again = again && time.Now().Before(limit) && Sleep(ctx, 200*time.Millisecond) == nil
				}
			}
			return err
		})
	}
	return group.Wait()
}

func undecided(status int, err error) bool {
	return err != nil || status == http.StatusTooManyRequests || status >= 500
}

// message appends the bytes of the message with a serial.
func (l *StreamLoad) message(b []byte, serial uint64) []byte {
	end := len(b) + l.Size
	b = binary.BigEndian.AppendUint64(slices.Grow(b, l.Size+8), serial)
	for noise := *rand.NewPCG(serial, 1); len(b) < end; {
		b = binary.LittleEndian.AppendUint64(b, noise.Uint64())
	}
	return b[:end]
}

// serials undoes message. It gives 0 for whatever is not one, byte for byte.
func (l *StreamLoad) serials(data []byte) (serials []uint64) {
	var want []byte
	for got := range slices.Chunk(data, l.Size) {
		var serial uint64
		if len(got) == l.Size {
			serial = binary.BigEndian.Uint64(got)
		}
		if want = l.message(want[:0], serial); !bytes.Equal(got, want) {
			serial = 0
		}
		serials = append(serials, serial)
	}
	return serials
}

// Elapsed returns the time since the arrivals began.
func (l *StreamLoad) Elapsed() time.Duration { return time.Since(l.start) }

// Begin starts the arrivals.
func (l *StreamLoad) Begin() {
	l.start = time.Now()
	l.lanes = make([][]*[appendsAtOnce]appended, min(httpclient.Lanes, 1+int(l.Rate/8000)))
	for lane := range l.lanes {
		l.flows.Go(func() { l.flow(lane) })
	}
	for i := range l.Followers { // from the busiest stream to the quietest
		s := &l.streams[i*l.Streams/l.Followers]
		s.mu.Lock()
		n := len(s.seen.Followers)
		s.seen.Followers = append(s.seen.Followers, streamcheck.Beginning)
		s.mu.Unlock()
		l.followers.Go(func() { l.follow(s, n) })
	}
	l.followers.Go(l.rediscover)
}

// rediscover keeps up with the gateways' addresses, which a restart of the cluster changes.
func (l *StreamLoad) rediscover() {
	for known := l.target.Gateways; Sleep(l.calling, time.Second) == nil; {
		if !l.unsent.Swap(false) {
			continue
		}
		if now, err := l.target.findGateways(l.calling); err == nil && slices.ContainsFunc(now, func(a string) bool { return !slices.Contains(known, a) }) {
			known = now
			l.pool.Point(now)
			l.point(now)
		}
	}
}

func (l *StreamLoad) flow(lane int) {
	rate := l.Rate / float64(len(l.lanes))
	for n, due := 0, time.Duration(0); ; n++ {
		due += time.Duration(rand.ExpFloat64() / rate * float64(time.Second))
		if early := due - l.Elapsed(); early > 0 && Sleep(l.arriving, early) != nil || n%appendsAtOnce == 0 && l.arriving.Err() != nil {
			return
		}
		if n%appendsAtOnce == 0 {
			l.lanes[lane] = append(l.lanes[lane], new([appendsAtOnce]appended))
		}
		i, _ := slices.BinarySearch(l.cumulative, rand.Float64())
		s, record := &l.streams[min(i, l.Streams-1)], &l.lanes[lane][n/appendsAtOnce][n%appendsAtOnce]
		record.due, record.stream = max(due, 1), int32(min(i, l.Streams-1))
		if l.waiting.Load() >= mostWaiting {
			continue
		}
		l.waiting.Add(1)
		l.calls.Add(1)
		record.began = l.Elapsed()
		c := &appendCall{load: l, stream: s, record: record, lane: lane, serial: l.serial(lane, n), producer: s.takeProducer()}
		if c.send(); n%readEvery == 0 {
			l.calls.Go(func() { l.peek(&l.streams[rand.IntN(l.Streams)]) })
		}
	}
}

func (l *StreamLoad) serial(lane, n int) uint64 { return uint64(1 + n*len(l.lanes) + lane) }

func (s *stream) takeProducer() (p producer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.idle) - 1; last >= 0 {
		p, s.idle = s.idle[last], s.idle[:last]
		return p
	}
	s.producers++
	return producer{id: s.producers}
}

func (s *stream) odd(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen.Oddities = append(s.seen.Oddities, fmt.Sprintf(format, args...))
}

// An appendCall is all the tries of one append, one after another.
type appendCall struct {
	load   *StreamLoad
	stream *stream
	record *appended
	lane   int
	serial uint64
	producer
	tries int
	next  string
}

func (c *appendCall) send() {
	c.load.pool.Start(c.lane, func() httpclient.Request {
		return httpclient.Request{
			Method: "POST", Path: c.stream.target, Body: c.load.message(nil, c.serial), Heard: c.heard,
			Header: []h2.Field{
				{Name: "content-type", Value: binaryType}, {Name: "producer-epoch", Value: "0"},
				{Name: "producer-id", Value: strconv.Itoa(c.id), Sensitive: true}, {Name: "producer-seq", Value: strconv.Itoa(c.seq), Sensitive: true},
			},
		}
	}, c.answered)
}

func (c *appendCall) heard(answer *h2.Stream) { c.next = answer.Get("stream-next-offset") }

// recordOffset keeps the answer's offset whole, or fails the run.
func (c *appendCall) recordOffset() {
	if c.next == "" || len(c.next) > offsetRoom {
		c.stream.odd("message %d got offset %q, and the generator takes only those of 1 to %d bytes", c.serial, c.next, offsetRoom)
		return
	}
	c.record.nextLength = uint8(copy(c.record.next[:], c.next))
}

func (c *appendCall) answered(status int, body []byte, err error) {
	l, r := c.load, c.record
	c.tries++
	switch {
	case undecided(status, err):
		if errors.Is(err, httpclient.ErrUnsent) {
			l.unsent.Store(true)
		}
		if l.calling.Err() == nil {
			pause := min(20*time.Millisecond<<min(c.tries, 6), time.Second)
			l.pool.After(pause/2+rand.N(pause/2), c.send)
			return
		}
	case status == http.StatusOK || status == http.StatusNoContent && c.tries > 1:
		if status == http.StatusOK {
			r.accepted++
			c.recordOffset()
		}
		if r.ended != 0 {
			r.repeats++
		} else if r.ended = l.Elapsed(); c.serial%echoEvery == 1 {
			l.pool.After(0, c.send)
			return
		}
		c.stream.mu.Lock()
		c.stream.idle = append(c.stream.idle, producer{c.id, c.seq + 1})
		c.stream.mu.Unlock()
	default:
		c.stream.odd("try %d of message %d got %d: %s", c.tries, c.serial, status, strings.TrimSpace(string(body)))
	}
	l.waiting.Add(-1)
	l.calls.Done()
}

// read makes one read, and reports whether it was answered with a page.
func (l *StreamLoad) read(ctx context.Context, s *stream, from string, wait bool) (streamcheck.Read, bool) {
	began := l.Elapsed()
	page, err := l.client.Read(ctx, s.seen.Path, from, wait)
	if client.StatusOf(err) != 0 {
		s.odd("a read from %s got %d: %v", from, client.StatusOf(err), err)
	}
	return streamcheck.Read{
		Began: began, Ended: l.Elapsed(), From: from, Next: page.Next(), Serials: l.serials(page.Body), UpToDate: page.UpToDate(), Followed: wait,
	}, err == nil
}

// peek reads what a stream has gained since it was last peeked at.
func (l *StreamLoad) peek(s *stream) {
	s.mu.Lock()
	from := s.readUpTo
	s.mu.Unlock()
	if r, ok := l.read(l.calling, s, from, false); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seen.Reads, s.readUpTo = append(s.seen.Reads, r), max(s.readUpTo, r.Next)
	}
}

// follow is the stream's nth follower.
func (l *StreamLoad) follow(s *stream, n int) {
	for from := streamcheck.Beginning; l.calling.Err() == nil; {
		r, ok := l.read(l.calling, s, from, true)
		if !ok {
			Sleep(l.calling, time.Second)
			continue
		}
		s.mu.Lock()
		s.seen.Reads, s.seen.Followers[n], from = append(s.seen.Reads, r), r.Next, r.Next
		s.mu.Unlock()
	}
}
