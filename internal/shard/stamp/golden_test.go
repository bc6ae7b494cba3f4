package stamp

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfStamps(t *testing.T) {
	g := golden.Open(t, "stamps")
	golden.Format[Stamp]{Encode: Stamp.encodeTwice, Decode: decode}.Pin(g, "a stamp", Stamp{Cluster: "cluster", Number: 130, Stores: 200})
	g.Pin("its file, or its partition and key", golden.Table{{File, Partition, string(key)}}.Bytes())
}
