package dynamo

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
)

// The next table of that name may be a restored one, with an old fence and an old record.
func TestAStoreDoesNotOutliveItsTable(t *testing.T) {
	cloud, reopen := start(t)
	s, operator := reopen(), reopen().table
	c := claim(t, s, "p", 1)
	was, err := operator.db.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: operator.name})
	if err == nil {
		_, err = operator.db.DeleteTable(t.Context(), &dynamodb.DeleteTableInput{TableName: operator.name})
	}
	if err != nil {
		t.Fatal(err)
	}
	if s.Write(t.Context(), c, store.Batch{Puts: []store.Item{{Key: []byte("k")}}}) == nil {
		t.Error("it wrote to no table")
	}
	if _, err := operator.db.CreateTable(t.Context(), &dynamodb.CreateTableInput{
		TableName: operator.name, BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: was.Table.AttributeDefinitions, KeySchema: was.Table.KeySchema,
	}); err != nil {
		t.Fatal(err)
	}
	cloud.Restore()

	if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err == nil {
		t.Errorf("it reads the new table under boot %d, and the old one had %d", page.Boot, c.Boot)
	}
	select {
	case <-s.Stopped():
	default:
		t.Error("it has not stopped")
	}
	if !errors.Is(s.Err(), store.ErrRestarted) {
		t.Errorf("its shard is told %v", s.Err())
	}
	if fresh := claim(t, reopen(), "p", 1); fresh.Boot == c.Boot {
		t.Error("the new table has the old one's boot")
	}
}

func wantStopped(t *testing.T, s *Store) {
	t.Helper()
	select {
	case <-s.Stopped():
	default:
		t.Error("it has not stopped")
	}
}

// Z3. No call finds the table missing, since the process is idle, paused or cut off meanwhile. The
// copy has the head as the process left it, so only the table's identity tells a zombie from its successor.
func TestAStoreThatWasSilentDoesNotUseTheNextTable(t *testing.T) {
	cloud, process := start(t)
	reader, bidder, writer := process(), process(), process()
	c, put := claim(t, writer, "p", 1), store.Batch{Puts: []store.Item{{Key: []byte("k")}}}
	golden.Must(0, writer.Write(t.Context(), c, put))
	cloud.Restore()
	innocent := process()
	time.Sleep(4 * time.Second)

	if _, err := reader.Read(t.Context(), store.Query{Partition: "p"}); err == nil {
		t.Error("it reads the new table under the old boot")
	}
	if writer.Write(t.Context(), c, put) == nil {
		t.Error("it writes to the new table under the old boot")
	}
	if _, err := bidder.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2}); err == nil {
		t.Error("it claims in the new table under the old boot")
	}
	for _, s := range []*Store{reader, bidder, writer} {
		wantStopped(t, s)
	}
	if h, err := innocent.table.head(t.Context(), "p"); err != nil || h.Incarnation != 1 || h.serial != 1 {
		t.Errorf("a store that has opened the new table finds %+v, %v", h, err)
	}
}

// Z3. A shard's count would otherwise cover up that the table is behind.
func TestAWriteDoesNotGoOnFromAHeadThatHasGoneBack(t *testing.T) {
	cloud, process := start(t)
	s := process()
	c, put := claim(t, s, "p", 1), store.Batch{Puts: []store.Item{{Key: []byte("k")}}}
	backup := dumpTable(t, s)
	golden.Must(0, s.Write(t.Context(), c, put))
	loadTable(t, process(), backup)
	cloud.Restore()

	if s.Write(t.Context(), c, put) == nil {
		t.Error("it writes to the new table under the old boot")
	}
	wantStopped(t, s)
}

// Z3. The call left in good time, and reached the next table.
func TestALateAnswerFromTheNextTableIsRefused(t *testing.T) {
	cloud, process := start(t)
	s := process()
	_, err := s.table.db.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: s.table.name, Key: key("p", headKey), ConsistentRead: new(true)},
		func(o *dynamodb.Options) {
			o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
				cloud.Restore()
				time.Sleep(4 * time.Second)
				return s.http.Do(r)
			})
		})
	if err == nil {
		t.Error("it reads the new table under the old boot")
	}
	wantStopped(t, s)
}
