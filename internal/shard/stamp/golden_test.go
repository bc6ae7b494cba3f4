package stamp

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfStamps(t *testing.T) {
	g := golden.Open(t, "stamps")
	golden.Format[Stamp]{Encode: Stamp.encodeTwice, Decode: decode}.Pin(g, "a stamp", Stamp{Cluster: "cluster", Number: 130, Stores: 200})
	golden.Format[Stamp]{Encode: Stamp.encodeTwice, Decode: decode}.Pin(g, "one between a restore and a founding", Stamp{Origin: Origin{"cluster", "backup"}, Number: 1})
	g.Pin("the key of the first, once it has been replaced", firstKey)
	g.Pin("its file, or its partition and key", golden.Table{{File, Partition, string(key)}}.Bytes())
}
