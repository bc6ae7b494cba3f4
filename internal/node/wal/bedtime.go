package wal

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A Bedtime is a note that a node leaves beside its record as it falls asleep. It spares a new keeper from waking
// the group to ask when it has work. It is only a hint, holds only while the log ends at End, and may be lost.
type Bedtime struct {
	End mail.End
	Due int64  // see mail.Sleeper
	Era uint64 // likewise

	Alarms uint64 // likewise
	Alarm  string
}

const bedtimeVersion = 1

// BedtimeKey is after the tables' keys, and before the log's.
var BedtimeKey = []byte("v")

// Item returns the note as it is stored in a partition.
func (b Bedtime) Item(partition string) store.Item {
	var w codec.Writer
	w.Uint(b.End.Term)
	w.Uint(b.End.LogIndex)
	if w.Int(b.Due); b.Era != 0 || b.Alarms != 0 {
		w.Uint(b.Era)
	}
	if b.Alarms != 0 {
		w.Uint(b.Alarms)
		w.String(b.Alarm)
	}
	return store.Item{Key: BedtimeKey, Value: codec.Seal(w, bedtimeVersion, sealName(partition, BedtimeKey))}
}

// RoomProbe returns the zero Bedtime, made too long for a disk that takes only terms.
func RoomProbe(partition string) store.Item {
	return store.Item{Key: BedtimeKey, Value: codec.Seal(make([]byte, 256), bedtimeVersion, sealName(partition, BedtimeKey))}
}

// DecodeBedtime returns the zero Bedtime for a value that cannot be read.
func DecodeBedtime(partition string, value []byte) Bedtime {
	body, err := codec.Open(value, bedtimeVersion, sealName(partition, BedtimeKey))
	if err != nil {
		return Bedtime{}
	}
	r := codec.NewReader(body)
	return Bedtime{End: mail.End{Term: r.Uint(), LogIndex: r.Uint()}, Due: r.Int(), Era: r.Uint(), Alarms: r.Uint(), Alarm: r.String()}
}

// ReadBedtime reads the note beside n's record, once. A missing one is the zero Bedtime.
func ReadBedtime(a *record.Access, n group.Node, done func(Bedtime, error)) {
	partition := a.Group.Partition(n)
	a.TryRead(n, store.Query{From: BedtimeKey, To: store.After(BedtimeKey)}, func(p store.Page, err error) {
		var b Bedtime
		if len(p.Items) > 0 {
			b = DecodeBedtime(partition, p.Items[0].Value)
		}
		done(b, err)
	})
}
