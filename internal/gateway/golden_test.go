package gateway

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

func TestFormatOfPositions(t *testing.T) {
	const at = 1_800_000_000_000
	g := golden.Open(t, "positions")
	positions := golden.Format[position]{
		Encode: func(p position) []byte { return p.appendText(nil) },
		Decode: func(text []byte) (position, error) {
			if p, ok := parsePosition(string(text)); ok {
				return p, nil
			}
			return position{}, errors.New("it is no position")
		},
	}
	positions.Pin(g, "a position amid a command", position{lineage: "0123456789ab", next: 300, amid: amid{true, "b6"}, lapsed: at})
	positions.Pin(g, "a feed's position", position{
		lineage: "0123456789ab", next: 300, end: mail.End{Term: 4, LogIndex: 90}, listing: true, cursor: state.Name{Scope: "noon", Key: "b7"},
		lapsed: at, late: []lateItem{{state.Name{Scope: "dawn", Key: "b5"}, at - 9}}, earliest: at - 9, least: "b5",
	})
}

func TestAPositionWithTooManyLateItemsStandsForAReset(t *testing.T) {
	p := position{lineage: "l", next: 9, late: make([]lateItem, maxLate+1)}
	if read, ok := parsePosition(string(p.appendText(nil))); !ok || read.next != 0 || read.lineage != "l" {
		t.Errorf("it is read as %+v, %t", read, ok)
	}
}
