package mail

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
)

// A field that is added to NodeReport must be added to its encoding too.
func TestEveryFieldOfANodesReportIsMailed(t *testing.T) {
	arrives := func(first, second NodeReport) bool {
		sent := &Report{Worker: "w", Nodes: []NodeReport{first, second}}
		got, err := Decode(Encode(sent))
		return err == nil && reflect.DeepEqual(got, []Message{sent})
	}
	if err := quick.Check(arrives, &quick.Config{Rand: rand.New(rand.NewSource(1))}); err != nil {
		t.Error(err)
	}
}
