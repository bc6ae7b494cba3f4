package history

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func sample() *Route {
	r := Request{Op: Hold, Sailing: "s", Key: 1, Booking: 2, Party: 3, Seats: SeatsOf(300, 4), TTL: 5, Count: 6}
	a := Answer{Index: 7, At: 8, Expires: 9, Booking: 10, Party: 11, Map: 12, Seats: SeatsOf(13), Status: 409, Size: 14, Free: 15, Code: WrongState, State: Sold}
	route := &Route{Name: "route-1", Entries: []Entry{{r, a}}, Pages: []Page{{Start: 1, From: 2, Next: 3, Last: true}}, Sightings: []Sighting{{1, 2, 3}}}
	for i := range Time(1000) { // several blocks
		route.Tries = append(route.Tries, Try{Start: i, End: 2 * i, Request: r, Answer: a, Map: ".HS", GaveUp: i%2 == 0})
	}
	return route
}

func save(t testing.TB, r *Route) (path string, data []byte) {
	path = filepath.Join(t.TempDir(), "history")
	w, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	out := w.Route(r.Name)
	for i := range r.Tries {
		out.Try(&r.Tries[i])
	}
	out.Page(r.Pages[0], r.Entries)
	out.Sighting(r.Sightings[0])
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	data, _ = os.ReadFile(path)
	return path, data
}

func load(path string) (route *Route, err error) {
	in, err := Read(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	for _, name := range in.Routes() {
		if route, err = in.Route(name); err != nil {
			break
		}
	}
	return route, err
}

func TestFileKeepsEverything(t *testing.T) {
	path, _ := save(t, sample())
	if got, err := load(path); err != nil || !reflect.DeepEqual(got, sample()) {
		t.Fatalf("read back something else (%v)", err)
	}
}

func TestHarmedFileIsRefused(t *testing.T) {
	path, data := save(t, sample())
	for i := 0; i < len(data); i += 7 {
		flipped := append([]byte{}, data...)
		flipped[i] ^= 1
		for how, harmed := range map[string][]byte{"cut": data[:i], "flipped": flipped} {
			os.WriteFile(path, harmed, 0o600)
			if _, err := load(path); err == nil {
				t.Fatalf("a file %s at byte %d of %d was read", how, i, len(data))
			}
		}
	}
}

func TestParser(t *testing.T) {
	var p Parser
	a, verbatim := p.Answer(201, []byte(`{"index":5,"at":6,"booking":"b\u0031","state":"held","seats":[13,12],"customer":"c7","details":"x","expires_at":9}`))
	party, booking := PartyOf([]byte("c7"), []byte("x")), DigestOf([]byte("b1"))
	if want := (Answer{Status: 201, Index: 5, At: 6, Booking: booking, State: Held, Seats: SeatsOf(12, 13), Party: party, Expires: 9}); a != want || string(verbatim.Booking) != "b1" {
		t.Errorf("got %v, want %v", a, want)
	}
	entries, next, err := p.Log([]byte(`{"entries":[{"index":5,"at":6,"op":"hold","sailing":"s","key":"k","body":{"count":2,"customer":"c7","details":"x"},"status":409,"code":"sold_out"}],"next":8}`))
	want := Entry{Request{Op: Hold, Sailing: "s", Key: DigestOf([]byte("k")), Count: 2, Party: party, TTL: defaultTTL}, Answer{Index: 5, At: 6, Status: 409, Code: SoldOut}}
	if err != nil || next != 8 || len(entries) != 1 || entries[0] != want {
		t.Errorf("got %v, %d, %v; want %v", entries, next, err, want)
	}
}

func FuzzDecode(f *testing.F) {
	var e encoder
	e.try(&sample().Tries[1])
	f.Add([]byte(e.Writer))
	f.Add([]byte(`{"entries":[{"op":"hold","seats":[1]}],"next":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		new(Route).decode(data, 0)
		var p Parser
		p.Answer(200, data)
		p.Log(data)
	})
}

func FuzzFile(f *testing.F) {
	path, data := save(f, sample())
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		os.WriteFile(path, data, 0o600)
		load(path)
	})
}
