package streamcheck

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/check"
)

func offset(n int) string { return fmt.Sprintf("%016d_%016d", n, n) }

func good() *Stream {
	return &Stream{
		Path: "s",
		Appends: []Append{
			{Serial: 7, Began: 10, Ended: 20, Next: offset(1), Accepted: 1, Repeats: 1},
			{Serial: 9, Began: 30, Ended: 50, Next: offset(3), Accepted: 1},
			{Serial: 8, Began: 35, Ended: 60}, // its first answer was lost
		},
		Reads: []Read{
			{Began: 21, Ended: 25, From: Beginning, Next: offset(1), Serials: []uint64{7}, UpToDate: true},
			{Began: 70, Ended: 80, From: offset(1), Next: offset(2), Serials: []uint64{8}},
		},
		Final:     []Read{{Next: offset(1), Serials: []uint64{7}}, {Next: offset(3), Serials: []uint64{8, 9}, UpToDate: true}},
		Followers: []string{offset(3)},
	}
}

func TestEachKindOfViolationIsFound(t *testing.T) {
	if err := Check(&History{[]Stream{*good()}}).Err(); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		spoil   func(*Stream)
		promise check.Promise
		want    check.Status
	}{
		"a lost append":        {func(s *Stream) { s.Appends = append(s.Appends, Append{Serial: 5, Began: 1, Ended: 2}) }, check.Saved, check.Broken},
		"a repeated append":    {func(s *Stream) { s.Final[1].Serials = []uint64{8, 9, 8} }, check.AtMostOnce, check.Broken},
		"two first tries":      {func(s *Stream) { s.Appends[0].Accepted = 2 }, check.AtMostOnce, check.Broken},
		"an invented message":  {func(s *Stream) { s.Appends = s.Appends[:2] }, check.NeverWrong, check.Broken},
		"damaged bytes":        {func(s *Stream) { s.Reads[1].Serials[0] = 0 }, check.NeverWrong, check.Broken},
		"a skipped message":    {func(s *Stream) { s.Reads[1].Serials[0] = 9 }, check.NeverWrong, check.Broken},
		"a wrong offset":       {func(s *Stream) { s.Appends[1].Next = offset(2) }, check.NeverWrong, check.Broken},
		"a falling offset":     {func(s *Stream) { s.Reads[1].Next = offset(4) }, check.NeverWrong, check.Broken},
		"an odd answer":        {func(s *Stream) { s.Oddities = []string{"404"} }, check.NeverWrong, check.Broken},
		"a stale read":         {func(s *Stream) { s.Reads[1].UpToDate = true }, check.Linearizable, check.Broken},
		"a read of the future": {func(s *Stream) { s.Reads[1].Began, s.Reads[1].Ended = 26, 29 }, check.Linearizable, check.Broken},
		"appends out of order": {func(s *Stream) { s.Appends[2].Began = 55 }, check.Linearizable, check.Broken},
		"no last read":         {func(s *Stream) { s.Final = s.Final[:1] }, check.Saved, check.NotChecked},
		"a follower behind":    {func(s *Stream) { s.Followers[0] = offset(1) }, check.NeverWrong, check.NotChecked},
		"no repeat":            {func(s *Stream) { s.Appends[0].Repeats = 0 }, check.AtMostOnce, check.NotChecked},
	} {
		s := good()
		c.spoil(s)
		if r := Check(&History{[]Stream{*s}}); r.Status(c.promise) != c.want || r.Err() == nil {
			t.Errorf("%s: %q is %s, want %s", name, c.promise, r.Status(c.promise), c.want)
		}
	}
}

func TestAHistoryIsSavedWhole(t *testing.T) {
	path, h := filepath.Join(t.TempDir(), "history"), &History{[]Stream{*good(), *good()}}
	if err := h.Save(path); err != nil {
		t.Fatal(err)
	}
	if read, err := Load(path); err != nil || !reflect.DeepEqual(read, h) {
		t.Errorf("read %+v, %v", read, err)
	}
	data, _ := os.ReadFile(path)
	os.WriteFile(path, data[:len(data)-3], 0o644)
	if _, err := Load(path); err == nil {
		t.Error("a history that is cut short was read")
	}
}
