package dynamo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

func open(t testing.TB, url string) *Store {
	t.Helper()
	s, err := Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	s.linger = time.Hour // many tests count its calls, or edit its table
	t.Cleanup(func() { s.Close() })
	return s
}

// start returns a function that opens one and the same store, as another process would.
func start(t testing.TB) (*awstest.Storage, func() *Store) {
	cloud := awstest.StartStorage(t)
	_, url := cloud.NewStore(t)
	return cloud, func() *Store { return open(t, url) }
}

func claim(t testing.TB, s *Store, partition string, n store.Incarnation) store.Claim {
	t.Helper()
	c, err := s.Claim(t.Context(), store.Bid{Partition: partition, Incarnation: n})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestConformance(t *testing.T) {
	cloud := awstest.StartStorage(t)
	open := func(t *testing.T, url string) *Store {
		s := open(t, url)
		s.linger = lingerTime
		return s
	}
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		_, url := cloud.NewStore(t)
		return storetest.Subject{Store: open(t, url), Break: func() { cloud.Down.Store(true) }, Restart: func() store.Store {
			cloud.Down.Store(false)
			cloud.Restore()
			return open(t, url)
		}}
	})
}

// The suite's small values seldom leave the head. Here every write moves rows:
// it puts a window of keys and deletes the window before, so that any mix of two
// moments shows. Calls fail and land late, and incarnations take turns.
func TestReadsAreWholeWhileChangesMoveToRows(t *testing.T) {
	const window, writes = 3, 120
	cloud, process := start(t)
	batch := func(n int) (b store.Batch) {
		for i := range window {
			b.Puts = append(b.Puts, store.Item{Key: []byte{byte(i), byte(n)}, Value: bytes.Repeat([]byte{byte(n)}, 1000)})
			b.Deletes = append(b.Deletes, []byte{byte(i), byte(n - 1)})
		}
		return b
	}
	writer := process()
	c := claim(t, writer, "p", 1)
	if err := writer.Write(t.Context(), c, batch(1)); err != nil {
		t.Fatal(err)
	}

	var floor atomic.Int64
	var stop atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop.Store(true)
	for _, q := range []store.Query{{Partition: "p"}, {Partition: "p"}, {Partition: "p", Last: true}} {
		reader := process()
		readers.Go(func() {
			for !stop.Load() {
				least := int(floor.Load())
				page, err := reader.Read(t.Context(), q)
				if err != nil || len(page.Items) == 0 {
					t.Errorf("read %d items: %v", len(page.Items), err)
					return
				}
				n := int(page.Items[0].Key[1])
				want := batch(n).Puts
				if q.Last {
					want = want[window-1:]
				}
				if n < least || !reflect.DeepEqual(page.Items, want) {
					t.Errorf("after write %d, read %d items that begin with write %d", least, len(page.Items), n)
					return
				}
			}
		})
	}
	for n := 2; n <= writes; n++ {
		if n%20 == 0 {
			cloud.Doubt.Store(0)
			writer = process()
			c = claim(t, writer, "p", c.Incarnation+1)
		}
		cloud.Doubt.Store(20)
		for try := 0; ; try++ {
			err := writer.Write(t.Context(), c, batch(n))
			if err == nil {
				break
			} else if errors.Is(err, store.ErrFenced) || try == 50 {
				t.Fatal(err)
			}
		}
		floor.Store(int64(n))
	}
	t.Log(cloud.Conflicts.Load(), "conflicts")
}

// A lagging connection's writes return long after the server has them, and its
// answers trickle in, as on a machine with no CPU time to spare.
type lagging struct{ net.Conn }

func (c lagging) Write(b []byte) (int, error) {
	defer time.Sleep(30 * time.Millisecond)
	return c.Conn.Write(b)
}

func (c lagging) Read(b []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return c.Conn.Read(b[:min(len(b), 100)])
}

func TestAnAnswerMayBeginBeforeItsRequestIsKnownToBeSent(t *testing.T) {
	_, process := start(t)
	writer, reader := process(), process()
	item := store.Item{Key: []byte("k"), Value: make([]byte, 1000)}
	if err := writer.Write(t.Context(), claim(t, writer, "p", 1), store.Batch{Puts: []store.Item{item}}); err != nil {
		t.Fatal(err)
	}
	reader.http.CloseIdleConnections()
	reader.http.Transport = &http.Transport{DialContext: func(_ context.Context, network, addr string) (net.Conn, error) {
		c, err := net.Dial(network, addr)
		return lagging{c}, err
	}}
	if page, err := reader.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != 1 {
		t.Errorf("read %d items: %v", len(page.Items), err)
	}
}

// afterQuery is a transport that calls f between a query and its answer.
type afterQuery struct {
	http.RoundTripper
	f func()
}

func (a afterQuery) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.Header.Get("X-Amz-Target"), ".Query") {
		defer a.f()
	}
	return a.RoundTripper.RoundTrip(r)
}

func TestReadMissesNoChangeThatComesAndGoesBetweenTwoHeads(t *testing.T) {
	_, process := start(t)
	writer, reader := process(), process()
	c := claim(t, writer, "p", 1)
	reader.http.Transport = afterQuery{reader.http.Transport, sync.OnceFunc(func() {
		for key := range byte(5) {
			b := store.Batch{Puts: []store.Item{{Key: []byte{key}, Value: make([]byte, lightHead)}}}
			if err := writer.Write(t.Context(), c, b); err != nil {
				t.Error(err)
			}
		}
	})}
	if page, err := reader.Read(t.Context(), store.Query{Partition: "p"}); err != nil || len(page.Items) != 5 {
		t.Errorf("read %d of 5 items: %v", len(page.Items), err)
	}
}

// takeovers has a successor claim and read while a zombie writes, and returns in
// how many rounds it missed a write that the zombie was told had succeeded.
func takeovers(t testing.TB, rounds int, write func(*Store, store.Claim, store.Item) error) (missed int) {
	_, process := start(t)
	zombie, successor := process(), process()
	for round := range rounds {
		partition := fmt.Sprint("p", round)
		c, busy, landed := claim(t, zombie, partition, 1), make(chan struct{}), make(chan int)
		go func() {
			n := 0
			for ; write(zombie, c, store.Item{Key: fmt.Append(nil, n), Value: make([]byte, lightHead)}) == nil; n++ {
				if n == 1 {
					close(busy)
				}
			}
			landed <- n
		}()
		select {
		case <-busy:
		case <-landed:
			t.Fatal("the first incarnation cannot write")
		}
		time.Sleep(rand.N(20 * time.Millisecond))
		claim(t, successor, partition, 2)
		page, err := successor.Read(t.Context(), store.Query{Partition: partition, KeysOnly: true})
		if err != nil {
			t.Fatal(err)
		}
		if <-landed != len(page.Items) {
			missed++
		}
	}
	return missed
}

func TestSuccessorSeesEveryWriteThatSucceeds(t *testing.T) {
	if missed := takeovers(t, 60, func(s *Store, c store.Claim, it store.Item) error {
		return s.Write(t.Context(), c, store.Batch{Puts: []store.Item{it}})
	}); missed > 0 {
		t.Errorf("%d successors missed a write", missed)
	}
}

// BenchmarkPlainDesign measures how often the design that the package comment
// rejects loses that race.
func BenchmarkPlainDesign(b *testing.B) {
	missed := takeovers(b, b.N, func(s *Store, c store.Claim, it store.Item) error {
		row := key(c.Partition, rowKey(string(it.Key)))
		row["body"] = binary(cell{inline: it.Value}.encode())
		for {
			_, err := s.table.db.TransactWriteItems(b.Context(), &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{
				{ConditionCheck: &types.ConditionCheck{
					TableName: s.table.name, Key: key(c.Partition, headKey), ConditionExpression: aws.String("inc = :inc"),
					ExpressionAttributeValues: item{":inc": number(uint64(c.Incarnation))},
				}},
				{Put: &types.Put{TableName: s.table.name, Item: row}},
			}})
			if err = classify(err); !errors.Is(err, errConflict) {
				return err
			}
		}
	})
	b.ReportMetric(float64(missed)/float64(b.N), "missed/op")
}

func TestSweepDeletesOnlyGarbage(t *testing.T) {
	_, process := start(t)
	s := process()
	large := func(key string) []byte { return bytes.Repeat([]byte(key), maxInline+1) }
	write := func(c store.Claim, puts []string, deletes ...[]byte) error {
		b := store.Batch{Deletes: deletes}
		for _, key := range puts {
			b.Puts = append(b.Puts, store.Item{Key: []byte(key), Value: large(key)})
		}
		return s.Write(t.Context(), c, b)
	}
	old := claim(t, s, "p", 1)
	err := errors.Join(
		write(old, []string{"a", "b"}), write(old, []string{"c"}), write(old, nil, []byte("a"), []byte("c")),
		s.Write(t.Context(), old, store.Batch{Puts: []store.Item{{Key: []byte("heavy"), Value: make([]byte, lightHead)}}}),
		write(old, []string{"d"}), // stays in the head, while b is in a row
		write(claim(t, s, "other", 1), []string{"a"}))
	if err != nil {
		t.Fatal(err)
	}
	present := claim(t, s, "p", 2)
	if err := write(old, []string{"orphan"}); !errors.Is(err, store.ErrFenced) {
		t.Fatal(err)
	}
	underWay, _ := s.bucket.spill(t.Context(), present, []change{{key: "e", cell: cell{inline: large("e")}}}, maxInline)

	if err := s.Sweep(t.Context(), "p"); err != nil {
		t.Fatal(err)
	}
	if err := s.commit(t.Context(), new(writer), present, underWay); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"b", "d", "e"} {
		if page, err := s.Read(t.Context(), store.Key("p", []byte(key))); err != nil || !bytes.Equal(page.Items[0].Value, large(key)) {
			t.Errorf("%s is lost: %v", key, err)
		}
	}
	if list, err := s.bucket.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: s.bucket.name}); err != nil || len(list.Contents) != 4 {
		t.Errorf("%d objects are left, want those of b, d, e and the other partition: %v", len(list.Contents), err)
	}
}

func TestTemplateGrantsWhatTheStoreUsesAndNoMore(t *testing.T) {
	cloud, process := start(t)
	s := process()
	c := claim(t, s, "p", 1)
	value := func(key string, size int) []store.Item {
		return []store.Item{{Key: []byte(key), Value: make([]byte, size)}}
	}
	err := s.Write(t.Context(), c, store.Batch{Puts: value("a", maxInline+1)})
	_, read := s.Read(t.Context(), store.Query{Partition: "p"})
	_, scanned := s.Unerased(t.Context())
	err = errors.Join(err, read, scanned,
		s.Write(t.Context(), c, store.Batch{Deletes: [][]byte{[]byte("a")}}),
		s.Write(t.Context(), c, store.Batch{Puts: value("b", lightHead)}))
	claim(t, s, "p", 2)
	template, missing := os.ReadFile(filepath.Join(awstest.Root(), "deploy/aws/template.yaml"))
	if err := errors.Join(err, missing, s.Sweep(t.Context(), "p")); err != nil {
		t.Fatal(err)
	}
	granted := regexp.MustCompile(`\b(dynamodb|s3):[A-Z*]\w*`).FindAllString(string(template), -1)
	slices.Sort(granted)
	if granted, used := slices.Compact(granted), cloud.Permissions(); !slices.Equal(granted, used) {
		t.Errorf("granted %v\nused %v", granted, used)
	}
}

// However large the writes, and however often the writer forgets what it has
// copied, the head fits an item and its copies a transaction.
func TestHeadStaysWithinDynamoDBsLimits(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var h head
	for n, copied := 0, 0; n < 300; n++ {
		var changes []change
		for i, count := 0, 1+r.IntN(maxCopies); i < count; i++ {
			changes = append(changes, change{key: fmt.Sprintf("%0*d", store.MaxKey, n*100+i), cell: cell{inline: make([]byte, heavyHead/count-store.MaxKey-16)}})
		}
		if r.IntN(2) == 0 {
			copied = 0
		}
		step := h.step(copied, changes)
		if size := len(step.head.encode()); size > 300<<10 || step.copies > maxCopies {
			t.Fatalf("step %d has a head of %d bytes and %d copies", n, size, step.copies)
		}
		h, copied = step.head, step.copies
	}
}

func TestBadURLs(t *testing.T) {
	for _, url := range []string{"dynamodb://table", "dynamodb://?bucket=b", "dynamodb://t/x?bucket=b", "dynamodb://t?bucket=b&regoin=x", "dynamodb://key:secret@t?bucket=b", "s3://t?bucket=b", "%"} {
		if _, err := parse(url); err == nil {
			t.Errorf("%s was accepted", url)
		}
	}
}

func FuzzDecode(f *testing.F) {
	sealed := head{changes: []change{{key: "a", cell: cell{inline: []byte("x")}}, {key: "b", cell: cell{object: "o", size: 9}}}}.encode()
	body, _ := codec.Open(sealed, version, nil)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		data := codec.Seal(bytes.Clone(body), version, nil)
		var h head
		if h.decode(data) == nil && len(h.changes) > len(body) {
			t.Errorf("%d changes in %d bytes", len(h.changes), len(body))
		}
		if c, err := decodeCell(data); err == nil && c.offset+c.size > store.MaxBatch {
			t.Errorf("accepted %+v", c)
		}
	})
}
