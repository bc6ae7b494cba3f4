package shard

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// BenchmarkFrames gives a shard what each of five gets from four shared workers, at 40,000 bookings a second.
// An iteration is a millisecond of it. It reports how long a frame waits for the first of its copies.
func BenchmarkFrames(b *testing.B) {
	const workers, nodes, puts, proofs, rides = 4, 500, 9, 4, 3
	cfg, stop := startProcess(b)
	load := &frameLoad{b: b, noise: make([]byte, 1<<20), sent: map[*store.Frame]time.Time{}}
	rand.NewChaCha8([32]byte{}).Read(load.noise)
	var crews [workers][nodes]loadedNode
	for w := range crews {
		client, _ := remote.Dial(remote.Config{Shards: []string{cfg.Listen}})
		defer client.Close()
		for i := range crews[w] {
			load.claim(&crews[w][i], client, fmt.Sprintf("route-%d.0123456789abcdef/1", w*nodes+i), w+i == 0)
		}
	}
	load.calls.Wait()

	var riding [workers][]*store.Frame
	start := time.Now()
	for step := 0; b.Loop(); step++ {
		for w := range crews {
			rawio.Nap(time.Until(start.Add(time.Duration(step*workers+w)*ms/workers)), false)
			f := new(store.Frame)
			for i := range puts + proofs {
				n := &crews[w][int(nodes*math.Pow(rand.Float64(), 3))]
				if i < puts {
					load.append(n, f)
				} else {
					f.Writes = append(f.Writes, store.Write{Claim: n.claim})
				}
			}
			riding[w] = append(slices.Clone(riding[w][max(len(riding[w])-rides, 0):]), f)
			load.send(crews[w][0].Client, riding[w])
		}
	}
	load.calls.Wait()
	stop()
	slices.Sort(load.waits)
	for _, p := range []int{50, 90} {
		b.ReportMetric(float64(load.waits[len(load.waits)*p/100])/float64(ms), fmt.Sprintf("frame-p%d-ms", p))
	}
}

type frameLoad struct {
	b     *testing.B
	noise []byte
	calls sync.WaitGroup

	mu    sync.Mutex
	sent  map[*store.Frame]time.Time // and not yet answered
	waits []time.Duration
}

type loadedNode struct {
	*remote.Client
	claim                    store.Claim
	trimmed, appended, flush uint64
	piece                    []byte // the key of one that customers read
}

func numberedKey(tag byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tag, 8: 1}, n)
}

func (l *frameLoad) item(tag byte, n uint64, size int) store.Item {
	return store.Item{Key: numberedKey(tag, n), Value: l.noise[rand.IntN(len(l.noise)-size):][:size]}
}

// claim waits for the shard to start if it is the first.
func (l *frameLoad) claim(n *loadedNode, client *remote.Client, partition string, first bool) {
	n.Client, n.flush = client, 1+rand.Uint64N(300)
	for again := true; again; again = first && n.claim.Boot == 0 {
		l.calls.Add(1)
		n.Claim(0, store.Bid{Partition: partition, Incarnation: 1}, func(c store.Claim, _ error) { n.claim = c; l.calls.Done() })
		if first {
			l.calls.Wait()
		}
	}
}

// append adds a value of a log to a frame. Now and then it writes a table, has that read, and trims the log.
func (l *frameLoad) append(n *loadedNode, f *store.Frame) {
	n.appended++
	f.Writes = append(f.Writes, store.Write{Claim: n.claim, Batch: store.Batch{Puts: []store.Item{l.item('w', n.appended, 200+rand.IntN(500))}}})
	if n.piece != nil && rand.IntN(25) == 0 {
		l.calls.Add(1)
		n.Read(0, store.Key(n.claim.Partition, n.piece), func(store.Page, error) { l.calls.Done() })
	}
	if n.appended < n.flush {
		return
	}
	var table store.Batch
	for i := range uint64(12) {
		table.Puts = append(table.Puts, l.item('p', n.appended+i, 5000))
	}
	q := store.Query{Partition: n.claim.Partition, From: table.Puts[0].Key, To: []byte{'q'}}
	n.piece = q.From
	l.calls.Add(4)
	n.Write(0, n.claim, table, func(error) {
		for range 4 {
			n.Read(0, q, func(store.Page, error) { l.calls.Done() })
		}
	})
	var keys [][]byte
	for n.flush += 300; n.trimmed < n.appended-1; n.trimmed++ {
		keys = append(keys, numberedKey('w', n.trimmed))
	}
	for keys := range slices.Chunk(keys, store.MaxOps) {
		f.Writes = append(f.Writes, store.Write{Claim: n.claim, Batch: store.Batch{Deletes: keys}})
	}
}

// send makes a call whose last frame is new.
func (l *frameLoad) send(client *remote.Client, frames []*store.Frame) {
	l.mu.Lock()
	l.sent[frames[len(frames)-1]] = time.Now()
	l.mu.Unlock()
	l.calls.Add(1)
	client.WriteFrames(0, frames, func(verdicts []store.Verdicts) {
		defer l.calls.Done()
		l.mu.Lock()
		defer l.mu.Unlock()
		for i, f := range frames {
			if len(verdicts[i]) > 0 {
				l.b.Error(verdicts[i])
			}
			if at, ok := l.sent[f]; ok {
				l.waits = append(l.waits, time.Since(at))
				delete(l.sent, f)
			}
		}
	})
}
