package dynamo

import (
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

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
