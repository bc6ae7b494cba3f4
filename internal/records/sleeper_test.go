package records

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

func TestWhichRecordsVouchForASleepersEnd(t *testing.T) {
	end, sound := mail.End{Term: 3, LogIndex: 9}, wal.View{Boot: 77}
	sound.Term, sound.Last, sound.Joined = end.Term, end.LogIndex, sound.Epoch()
	if !endsBy(sound, group.Catalog, end) {
		t.Error("a sound record does not vouch")
	}
	for what, change := range map[string]func(*wal.View){
		"a restart":         func(v *wal.View) { v.Boot += 2 },
		"a deletion":        func(v *wal.View) { v.Incarnation = store.LastIncarnation },
		"a later term":      func(v *wal.View) { v.Term++ },
		"a later entry":     func(v *wal.View) { v.Last++ },
		"a later placement": func(v *wal.View) { v.Placement = &group.Placement{{Born: 1}} },
	} {
		v := sound
		if change(&v); endsBy(v, group.Catalog, end) {
			t.Errorf("a record vouches after %s", what)
		}
	}
}
