package awstest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"time"
)

// This file adds to kumo what DynamoDB documents and kumo leaves out:
//
//   - limits on an item, a transaction and a query's page;
//   - a transaction holds its items, and any other write to one is refused;
//   - its items become visible one by one, in any order;
//   - a query reads its items at different moments;
//   - a read that does not ask to be consistent may be stale, so it is refused;
//   - a write that is answered with an internal error may land;
//   - a partition key that uses too many write units is throttled.
//
// It knows tables keyed by "pk" and "sk", with string and binary attributes.

const (
	maxItem        = 400 << 10
	maxPage        = 1 << 20
	maxTransaction = 4 << 20
	maxActions     = 100
)

func refuse(exception, message string) (int, object) {
	return http.StatusBadRequest, object{"__type": "com.amazonaws.dynamodb.v20120810#" + exception, "message": message}
}

func (s *Storage) dynamo(action string, in object) (int, object) {
	if (action == "GetItem" || action == "Query") && in["ConsistentRead"] != true {
		return refuse("ValidationException", "this read could be stale")
	}
	if action != "TransactWriteItems" { // which needs the permissions of its parts
		s.use("dynamodb:" + action)
	}
	switch action {
	case "PutItem", "UpdateItem", "DeleteItem":
		return s.doubtful(func() (int, object) { return s.write(action, in) })
	case "TransactWriteItems":
		return s.doubtful(func() (int, object) { return s.transact(in) })
	case "Query":
		return s.query(in)
	}
	status, out := s.call(action, in)
	if table, ok := out["Table"].(object); ok {
		table["CreationDateTime"] = table["CreationDateTime"].(float64) + float64(s.restores.Load())
	}
	return status, out
}

func (s *Storage) doubtful(write func() (int, object)) (int, object) {
	if rand.Int32N(100) >= s.Doubt.Load() {
		return write()
	}
	s.late.Go(func() {
		linger(10 * time.Millisecond)
		write()
	})
	linger(10 * time.Millisecond)
	_, out := refuse("InternalServerError", "it may or may not have happened")
	return http.StatusInternalServerError, out
}

func linger(upTo time.Duration) { time.Sleep(rand.N(upTo)) }

func (s *Storage) write(action string, in object) (int, object) {
	if size(in["Item"]) > maxItem {
		return refuse("ValidationException", "the item is too large")
	}
	if !s.charge(1, action == "UpdateItem", in) {
		return refuse("ProvisionedThroughputExceededException", "the partition key is throttled")
	}
	id := itemID(in)
	s.mu.Lock()
	if s.holders[id] < 0 {
		s.mu.Unlock()
		s.Conflicts.Add(1)
		return refuse("TransactionConflictException", "a transaction has the item")
	}
	s.holders[id]++
	s.mu.Unlock()
	defer s.release(id)
	return s.call(action, in)
}

// A credit is the write units that a partition key had at some time.
type credit struct {
	units float64
	at    time.Time
}

// charge takes the price of writes to one partition key, and reports false if it is
// throttled instead. Each costs factor units for a KB of the larger of the old item
// and the new. A key saves up for a second at most, and a call may overdraw.
func (s *Storage) charge(factor int, keepsSize bool, writes ...object) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	partition := fmt.Sprint(writes[0]["TableName"], keyOf(writes[0])["pk"])
	rate, was := float64(s.WriteUnits.Load()), s.credits[partition]
	units := min(was.units+rate*time.Since(was.at).Seconds(), rate)
	if rate > 0 && units <= 0 {
		s.Throttled.Add(1)
		return false
	}
	for _, in := range writes {
		id, n := itemID(in), size(in["Item"])
		units -= float64(factor * max(1, (max(n, s.sizes[id])+1023)/1024))
		if !keepsSize {
			s.sizes[id] = n
		}
	}
	if rate > 0 {
		s.credits[partition] = credit{units, time.Now()}
	}
	return true
}

func (s *Storage) release(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holders[id]--; s.holders[id] <= 0 {
		delete(s.holders, id)
	}
}

// An action is one part of a transaction.
type action struct {
	kind, id string // Put, Update, Delete or ConditionCheck
	in       object
}

func (s *Storage) transact(in object) (int, object) {
	var actions []action
	var writes []object
	seen, total := map[string]bool{}, 0
	for _, a := range in["TransactItems"].([]any) {
		for kind, body := range a.(object) {
			a := action{kind, itemID(body.(object)), body.(object)}
			s.use("dynamodb:" + kind + "Item")
			n := size(a.in["Item"])
			if total += n; seen[a.id] || n > maxItem || total > maxTransaction || len(actions) == maxActions {
				return refuse("ValidationException", "the transaction is too large, or names an item twice")
			}
			actions, seen[a.id] = append(actions, a), true
			writes = append(writes, a.in)
		}
	}
	if !s.charge(2, false, writes...) {
		status, out := refuse("TransactionCanceledException", "the partition key is throttled")
		out["CancellationReasons"] = []object{{"Code": "ThrottlingError"}}
		return status, out
	}
	if reasons := s.hold(actions); reasons != nil {
		s.Conflicts.Add(1)
		status, out := refuse("TransactionCanceledException", "another write has an item")
		out["CancellationReasons"] = reasons
		return status, out
	}

	// Prepare: nothing else can change the items, so their conditions will stay true.
	var checks []object
	for _, a := range actions {
		check := object{"TableName": a.in["TableName"], "Key": keyOf(a.in), "ConditionExpression": "attribute_exists(pk) OR attribute_not_exists(pk)"}
		for _, name := range []string{"ConditionExpression", "ExpressionAttributeNames", "ExpressionAttributeValues"} {
			if a.in[name] != nil {
				check[name] = a.in[name]
			}
		}
		checks = append(checks, object{"ConditionCheck": check})
	}
	status, out := s.call("TransactWriteItems", object{"TransactItems": checks})

	// Commit, or let go.
	slow := rand.IntN(len(actions))
	for n, i := range rand.Perm(len(actions)) {
		if n == slow {
			linger(30 * time.Millisecond)
		}
		if a := actions[i]; status == http.StatusOK && a.kind != "ConditionCheck" {
			if status, out := s.call(a.kind+"Item", a.in); status != http.StatusOK {
				panic(fmt.Sprint("a prepared write failed: ", out))
			}
		}
		s.release(actions[i].id)
	}
	return status, out
}

// hold takes all of a transaction's items, or returns why it takes none.
func (s *Storage) hold(actions []action) (reasons []object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	free := true
	for _, a := range actions {
		code := "None"
		if s.holders[a.id] != 0 {
			code, free = "TransactionConflict", false
		}
		reasons = append(reasons, object{"Code": code})
	}
	if !free {
		return reasons
	}
	for _, a := range actions {
		s.holders[a.id] = -1
	}
	return nil
}

// query takes the first item from one moment, and the rest from a later one. It
// does its own paging, because kumo starts again if a page's last item has gone.
func (s *Storage) query(in object) (int, object) {
	limit, _ := in["Limit"].(float64)
	last, _ := in["ExclusiveStartKey"].(object)
	delete(in, "Limit")
	delete(in, "ExclusiveStartKey")
	follows := func(item object) bool {
		if in["ScanIndexForward"] == false {
			return last == nil || sortKey(item) < sortKey(last)
		}
		return last == nil || sortKey(item) > sortKey(last)
	}
	page, total := []object{}, 0
	for moment := range 2 {
		wanted := 1
		if moment == 1 {
			wanted = int(limit) - len(page)
		}
		status, out := s.queryAtLeast(wanted, follows, in)
		if status != http.StatusOK {
			return status, out
		}
		items, _ := out["Items"].([]any)
		for _, item := range items {
			if !follows(item.(object)) {
				continue
			}
			last = item.(object)
			page, total = append(page, last), total+size(last)
			if total >= maxPage || len(page) == int(limit) {
				return status, object{"Items": page, "LastEvaluatedKey": keyOf(object{"Item": last})}
			}
			if moment == 0 {
				break
			}
		}
	}
	return http.StatusOK, object{"Items": page}
}

// queryAtLeast returns the beginning of a range if that has so many items that count, and
// otherwise all of it. To fetch it all each time would make a read cost more as a log grows.
func (s *Storage) queryAtLeast(wanted int, counts func(item object) bool, in object) (int, object) {
	if wanted <= 0 {
		return s.call("Query", in)
	}
	limited := maps.Clone(in)
	limited["Limit"] = wanted + 1 // the first may have been returned already
	status, out := s.call("Query", limited)
	items, _ := out["Items"].([]any)
	for _, item := range items {
		if counts(item.(object)) {
			wanted--
		}
	}
	if wanted > 0 && out["LastEvaluatedKey"] != nil {
		return s.call("Query", in)
	}
	return status, out
}

func sortKey(item object) string { return item["sk"].(object)["S"].(string) }

func keyOf(in object) object {
	item, ok := in["Item"].(object)
	if !ok {
		item = in["Key"].(object)
	}
	return object{"pk": item["pk"], "sk": item["sk"]}
}

func itemID(in object) string { return fmt.Sprint(in["TableName"], keyOf(in)) }

func size(item any) (n int) {
	attributes, _ := item.(object)
	for name, value := range attributes {
		text, _ := value.(object)["S"].(string)
		binary, _ := value.(object)["B"].(string)
		n += len(name) + len(text) + binarySize(binary)
	}
	return n
}
