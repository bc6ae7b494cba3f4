package dynamo

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"

	"github.com/ferrybook/mayfly/internal/base/hedge"
	"github.com/ferrybook/mayfly/store"
)

// A table makes every call to DynamoDB. Under a partition's name it holds
//
//	sk = "head"            inc, bid, seq, body, mark, and in a partition of counts, boot
//	sk = "k" + hex(key)    body, and put, which is the seq that first had it. Older rows have no put
//
// Numbers are strings of sixteen hex digits, which compare as they should.
type table struct {
	name *string
	db   *dynamodb.Client
}

type item = map[string]types.AttributeValue

const headKey, rowPrefix, afterRows = "head", "k", "l"

// After any of these, a call has had no effect.
var (
	errCondition = errors.New("dynamo: the head is not as expected")
	errConflict  = errors.New("dynamo: another transaction has the item")
	errThrottled = errors.New("dynamo: throttled")
)

// raise sets a partition's fence, by the rule of [store.Fence.Raise]. It does
// not depend on the rest of the head, so a busy zombie cannot starve it. It returns the head's mark.
func (t table) raise(ctx context.Context, b store.Bid) (mark, error) {
	out, err := persist(ctx, t.db.UpdateItem, &dynamodb.UpdateItemInput{
		TableName: t.name, Key: key(b.Partition, headKey), ReturnValues: types.ReturnValueAllNew,
		UpdateExpression:          aws.String("SET inc = :inc, bid = :bid"),
		ConditionExpression:       aws.String("attribute_not_exists(inc) OR inc < :inc OR (inc = :inc AND bid = :bid)"),
		ExpressionAttributeValues: item{":inc": number(uint64(b.Incarnation)), ":bid": number(b.Token)},
	})
	if err != nil {
		return "", err
	}
	return mark(textOf(out.Attributes["mark"])), nil
}

// head returns the zero head for a partition that was never claimed.
func (t table) head(ctx context.Context, partition string) (h head, err error) {
	out, err := persist(ctx, t.db.GetItem, &dynamodb.GetItemInput{TableName: t.name, Key: key(partition, headKey), ConsistentRead: aws.Bool(true)})
	if err != nil || len(out.Item) == 0 {
		return h, err
	}
	parse := func(name string) uint64 {
		n, e := strconv.ParseUint(textOf(out.Item[name]), 16, 64)
		err = errors.Join(err, e)
		return n
	}
	h.Incarnation, h.Token = store.Incarnation(parse("inc")), parse("bid")
	if out.Item["seq"] != nil {
		h.serial = parse("seq")
		err = errors.Join(err, h.decode(bytesOf(out.Item["body"])))
	}
	h.mark = mark(textOf(out.Item["mark"]))
	if out.Item["boot"] != nil {
		h.boot = store.Boot(parse("boot"))
	}
	if err != nil {
		return head{}, fmt.Errorf("dynamo: the head of %s: %w", partition, err)
	}
	return h, nil
}

// replace puts h in place of the head before it, if the fence has not moved.
// In the same transaction it copies some changes to their rows.
func (t table) replace(ctx context.Context, partition string, h head, copies []change) error {
	put := &types.Put{
		TableName: t.name, Item: key(partition, headKey),
		ConditionExpression:       aws.String("inc = :inc AND attribute_not_exists(seq)"),
		ExpressionAttributeValues: item{":inc": number(uint64(h.Incarnation))},
	}
	if h.serial > 1 {
		put.ConditionExpression = aws.String("inc = :inc AND seq = :seq")
		put.ExpressionAttributeValues[":seq"] = number(h.serial - 1)
	}
	put.Item["inc"], put.Item["bid"] = number(uint64(h.Incarnation)), number(h.Token)
	put.Item["seq"], put.Item["body"] = number(h.serial), binary(h.encode())
	if h.boot != 0 {
		put.Item["boot"] = number(uint64(h.boot))
	}
	if h.mark != "" {
		put.Item["mark"] = text(string(h.mark))
	}
	if len(copies) == 0 {
		_, err := t.db.PutItem(ctx, &dynamodb.PutItemInput{
			TableName: t.name, Item: put.Item,
			ConditionExpression: put.ConditionExpression, ExpressionAttributeValues: put.ExpressionAttributeValues,
		})
		return classify(err)
	}

	actions := []types.TransactWriteItem{{Put: put}}
	for _, c := range copies {
		row := key(partition, rowKey(c.key))
		if c.gone {
			actions = append(actions, types.TransactWriteItem{Delete: &types.Delete{TableName: t.name, Key: row}})
			continue
		}
		row["body"], row["put"] = binary(c.cell.encode()), number(c.serial)
		actions = append(actions, types.TransactWriteItem{Put: &types.Put{TableName: t.name, Item: row}})
	}
	_, err := t.db.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: actions})
	return classify(err)
}

// A scan goes through the rows of a query's range, and the one at its end.
type scan struct {
	store.Query
	edge string // the key that it has come to, once it has begun
	done bool
}

// next returns up to limit more rows, or as many as DynamoDB gives if limit is 0.
func (t table) next(ctx context.Context, s *scan, limit int) (map[string]cell, error) {
	found, err := t.nextRows(ctx, s, limit)
	rows := make(map[string]cell, len(found))
	for _, row := range found {
		rows[row.key] = row.cell
	}
	return rows, err
}

// rows returns those that some keys have. As a rule the keys are neighbours.
func (t table) rows(ctx context.Context, partition string, keys [][]byte) (rows []change, _ error) {
	const atOnce = 32
	for keys = slices.SortedFunc(slices.Values(keys), bytes.Compare); len(keys) > 0; {
		s := scan{Query: store.Query{Partition: partition, From: keys[0], To: keys[len(keys)-1]}}
		found, err := t.nextRows(ctx, &s, min(len(keys), atOnce))
		if err != nil {
			return nil, err
		}
		for _, row := range found {
			if _, wanted := slices.BinarySearchFunc(keys, []byte(row.key), bytes.Compare); wanted {
				rows = append(rows, row)
			}
		}
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return s.done || string(key) <= s.edge })
	}
	return rows, nil
}

// nextRows is next, with each row as the change that made it.
func (t table) nextRows(ctx context.Context, s *scan, limit int) ([]change, error) {
	to := afterRows
	if len(s.To) > 0 {
		to = rowKey(string(s.To))
	}
	in := &dynamodb.QueryInput{
		TableName: t.name, ConsistentRead: aws.Bool(true), ScanIndexForward: aws.Bool(!s.Last),
		KeyConditionExpression:    aws.String("pk = :pk AND sk BETWEEN :from AND :to"),
		ExpressionAttributeValues: item{":pk": text(s.Partition), ":from": text(rowKey(string(s.From))), ":to": text(to)},
	}
	if limit > 0 {
		in.Limit = aws.Int32(int32(limit))
	}
	if s.edge != "" {
		in.ExclusiveStartKey = key(s.Partition, rowKey(s.edge))
	}
	out, err := persist(ctx, t.db.Query, in)
	if err != nil {
		return nil, err
	}
	rows := make([]change, len(out.Items))
	for i, row := range out.Items {
		rows[i].key, err = keyOf(row)
		if err == nil {
			rows[i].cell, err = decodeCell(bytesOf(row["body"]))
		}
		if err == nil && row["put"] != nil {
			rows[i].serial, err = strconv.ParseUint(textOf(row["put"]), 16, 64)
		}
		if err != nil {
			return nil, fmt.Errorf("dynamo: row %s of %s: %w", textOf(row["sk"]), s.Partition, err)
		}
	}
	s.done = len(out.LastEvaluatedKey) == 0
	s.edge, err = keyOf(out.LastEvaluatedKey)
	return rows, err
}

// unerased is [Store.Unerased]. Only a head that has been written has a seq.
func (t table) unerased(ctx context.Context) (partitions []string, _ error) {
	for in := (dynamodb.ScanInput{TableName: t.name, ConsistentRead: aws.Bool(true)}); ; {
		out, err := persist(ctx, t.db.Scan, new(in))
		if err != nil {
			return nil, err
		}
		for _, it := range out.Items {
			if it["seq"] != nil && textOf(it["inc"]) != textOf(number(uint64(store.LastIncarnation))) {
				partitions = append(partitions, textOf(it["pk"]))
			}
		}
		if in.ExclusiveStartKey = out.LastEvaluatedKey; len(in.ExclusiveStartKey) == 0 {
			return partitions, nil
		}
	}
}

func classify(err error) error {
	if err == nil {
		return nil
	}
	if _, ok := errors.AsType[*types.ConditionalCheckFailedException](err); ok {
		return errCondition
	}
	if _, ok := errors.AsType[*types.TransactionConflictException](err); ok {
		return errConflict
	}
	if cancelled, ok := errors.AsType[*types.TransactionCanceledException](err); ok {
		for _, reason := range cancelled.CancellationReasons {
			switch aws.ToString(reason.Code) {
			case "ConditionalCheckFailed":
				return errCondition
			case "TransactionConflict":
				return errConflict
			case "ThrottlingError", "ProvisionedThroughputExceeded":
				return errThrottled
			}
		}
	}
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		switch refusal.ErrorCode() {
		case "ThrottlingException", "ProvisionedThroughputExceededException", "RequestLimitExceeded":
			return errThrottled
		}
	}
	return fmt.Errorf("dynamo: %w", err)
}

// persist makes a call, and makes it again for as long as it is put off.
func persist[In, Out any](ctx context.Context, call func(context.Context, In, ...func(*dynamodb.Options)) (Out, error), in In) (Out, error) {
	for tries := 0; ; tries++ {
		out, err := repeatWhileSilent(ctx, func(ctx context.Context) (Out, error) { return call(ctx, in) })
		err = classify(err)
		if !isPutOff(err) {
			return out, err
		}
		if err := backOff(ctx, tries, err); err != nil {
			return out, err
		}
	}
}

// repeatWhileSilent does for a patient caller, such as a shard that is starting, what a worker does
// for itself. Each try stays open, so that a table which is only slow is heard too.
func repeatWhileSilent[Out any](ctx context.Context, call func(context.Context) (Out, error)) (Out, error) {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 2*store.Timeout {
		return call(ctx)
	}
	const tries = 8 // the first has been ended by then, and its failure is the answer
	type answer struct {
		out Out
		err error
	}
	a, _ := hedge.First(ctx, tries, store.Timeout, func(ctx context.Context, _ int) (answer, error) {
		out, err := call(ctx)
		return answer{out, err}, nil
	}, nil)
	return a.out, a.err
}

// isPutOff reports whether a call has had no effect, and may succeed later.
func isPutOff(err error) bool { return errors.Is(err, errConflict) || errors.Is(err, errThrottled) }

// backOff waits before another try at a call that was put off: at random, up to
// 10 ms at first, and up to 160 ms after a few tries.
func backOff(ctx context.Context, tries int, why error) error {
	select {
	case <-time.After(rand.N(10 * time.Millisecond << min(tries, 4))):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", why, ctx.Err())
	}
}

func key(partition, sort string) item { return item{"pk": text(partition), "sk": text(sort)} }

func rowKey(key string) string { return rowPrefix + hex.EncodeToString([]byte(key)) }

func keyOf(row item) (string, error) {
	key, err := hex.DecodeString(strings.TrimPrefix(textOf(row["sk"]), rowPrefix))
	return string(key), err
}

func text(s string) types.AttributeValue   { return &types.AttributeValueMemberS{Value: s} }
func binary(b []byte) types.AttributeValue { return &types.AttributeValueMemberB{Value: b} }
func number(n uint64) types.AttributeValue { return text(fmt.Sprintf("%016x", n)) }

func textOf(v types.AttributeValue) string {
	if s, ok := v.(*types.AttributeValueMemberS); ok {
		return s.Value
	}
	return ""
}

func bytesOf(v types.AttributeValue) []byte {
	if b, ok := v.(*types.AttributeValueMemberB); ok {
		return b.Value
	}
	return nil
}
