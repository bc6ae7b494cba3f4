package state

import (
	"reflect"
	"testing"
	"time"
)

func TestOnlyAnIDOfTheExactShapeExpires(t *testing.T) {
	for id, expires := range map[string]int64{
		"until-1800000000000-x":   1_800_000_000_000,
		"until-1800000000000-x-y": 1_800_000_000_000,
		"until-1800000000000-":    0,
		"until-1800000000000":     0,
		"until-180000000000-x":    0,
		"until-0800000000000-x":   0,
		"until-+800000000000-x":   0,
		"Until-1800000000000-x":   0,
		"1800000000000-x":         0,
	} {
		if c := NewCommand("s", id, nil); c.Expires != expires || c.Name() != id {
			t.Errorf("%q expires at %d, and is named %q", id, c.Expires, c.Name())
		}
	}
}

func TestOneRefusalCorrectsAWrongClock(t *testing.T) {
	const now = 1_800_000_000_000
	var s Skew
	for _, refusal := range []Status{Expired, Failed} {
		wall := map[Status]int64{Expired: now - 3_600_000, Failed: now + 1e11}[refusal]
		s.Heed(wall, Outcome{Status: refusal, At: now})
		s.Heed(wall, Outcome{Status: Decided, At: now - 500_000}) // a repeat's answer is old
		s.Heed(wall, Outcome{Status: Failed})
		if got := s.Expiry(wall, time.Minute); got != now+60_000 {
			t.Errorf("an ID expires %d ms after the group's time", got-now)
		}
	}
}

func FuzzID(f *testing.F) {
	f.Add("until-1800000000000-x")
	f.Fuzz(func(t *testing.T, id string) {
		if name := NewCommand("s", id, nil).Name(); name != id {
			t.Errorf("%q is named %q", id, name)
		}
	})
}

func FuzzTimedCommands(f *testing.F) {
	f.Add(Batch{Stamp: 1, Commands: []Command{{Scope: "s", ID: "a", Expires: 5}, {Scope: "s", ID: "b", Due: 7}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := DecodeBatch(data); err == nil {
			b.Anchor = Anchor{}
			if again, err := DecodeBatch(b.Encode()); err != nil || !reflect.DeepEqual(again.Commands, b.Commands) {
				t.Errorf("%+v came back as %+v, %v", b, again, err)
			}
		}
	})
}
