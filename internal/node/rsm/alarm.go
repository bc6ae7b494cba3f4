package rsm

import (
	"encoding/binary"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A scope's alarms are one row, which it has only while there are any. The group's progress has their sum.

func (t *tx) Alarm(what string, n int) {
	t.mustWrite()
	t.buf = append(t.buf[:t.family], alarmKey)
	was, _ := binary.Uvarint(t.txn.Get(t.buf))
	now := uint64(min(max(n, 0), state.MaxAlarms))
	if now == was {
		return
	}
	var row []byte
	if now > 0 {
		row, t.outbox.Alarm = binary.AppendUvarint(nil, now), strings.Clone(what[:min(len(what), state.MaxAlarm)])
	}
	t.txn.Put(t.buf, row)
	if t.outbox.Alarms += now - was; t.outbox.Alarms == 0 {
		t.outbox.Alarm = ""
	}
}
