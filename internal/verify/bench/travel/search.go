package travel

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fastjson"

	"github.com/ferrybook/mayfly/internal/verify/bench/httpclient"
	"github.com/ferrybook/mayfly/internal/verify/check"
)

// party is how many seats a search wants.
const party = 2

// A search is when one began, and the index that it reflects.
type search struct {
	began time.Duration
	index uint64
}

// A sight is what searches have shown of a sailing, at these two indexes among others.
type sight struct {
	from, to uint64
	room
}

// Room is what is free of a sailing. It is the zero room if a search leaves it out.
type room struct{ seats, lane int32 }

// A Search is of one route's day.
type Search struct {
	line  *Line
	route *route
	day   int
}

// Search picks one.
func (l *Line) Search(rng *rand.Rand) Search {
	return Search{l, l.pickRoute(rng.Float64), rng.IntN(days)}
}

// Request returns it as it is sent.
func (s Search) Request() httpclient.Request {
	from := s.line.first + int64(s.day)*day.Milliseconds()
	path := append(append(make([]byte, 0, 96), "/v1/availability?count=2&routes="...), s.route.name...)
	path = strconv.AppendInt(append(path, "&from="...), from, 10)
	return httpclient.Request{Method: "GET", Path: string(strconv.AppendInt(append(path, "&to="...), from+day.Milliseconds(), 10))}
}

var parsers = sync.Pool{New: func() any { return new(fastjson.Parser) }}

// Hear takes the answer to a try that began at a time. It reports false if the route was unavailable, so that it must be tried again.
func (s Search) Hear(began time.Duration, status int, body []byte) (decided bool) {
	parser := parsers.Get().(*fastjson.Parser)
	defer parsers.Put(parser)
	v, err := parser.ParseBytes(body)
	if err == nil && v.Exists("unavailable") {
		return false
	}
	var rooms [perDay]room
	index, last := uint64(0), -1
	right := err == nil && status == 200 && v.Exists("sailings") && !v.Exists("next")
	for i, hit := range v.GetArray("sailings") {
		name, n := hit.GetStringBytes("sailing"), 0
		if len(name) <= len(s.line.name) || string(name[:len(s.line.name)]) != s.line.name {
			right = false
			break
		}
		for _, digit := range name[len(s.line.name):] {
			n = 10*n + int(digit-'0')
		}
		if i == 0 {
			index = hit.GetUint64("index")
		}
		if n -= s.day * perDay; n <= last || n >= perDay || hit.GetUint64("index") != index {
			right = false
			break
		}
		last, rooms[n] = n, room{int32(hit.GetInt("free")), int32(hit.GetInt("pools", pool, "free"))}
	}
	if !right {
		s.line.fail(check.NeverWrong, "%s got %d %.400s", s.Request().Path, status, body)
	} else if index > 0 {
		s.record(search{began, index}, &rooms)
	}
	return true
}

func (s Search) record(made search, rooms *[perDay]room) {
	r, index := s.route, made.index
	r.mu.Lock()
	defer r.mu.Unlock()
	r.searches = append(r.searches, made)
	for n, room := range rooms {
		sights := &r.sailings[s.day*perDay+n].sights
		if last := len(*sights) - 1; last >= 0 && (*sights)[last].room == room {
			seen := &(*sights)[last]
			seen.from, seen.to = min(seen.from, index), max(seen.to, index)
		} else {
			*sights = append(*sights, sight{index, index, room})
		}
	}
}
