package streamcheck

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/check"
)

// promises are those that a history of streams can show.
var promises = []check.Promise{check.Saved, check.Linearizable, check.AtMostOnce, check.NeverWrong}

// A Report is the verdict on each of those promises, and how much evidence it rests on.
type Report struct {
	Streams    int `json:"streams"`
	Appends    int `json:"appends"`    // that were acknowledged
	Unanswered int `json:"unanswered"` // appends that were not. They may be in the stream or not
	Repeats    int `json:"repeats"`
	Reads      int `json:"reads"`
	Followed   int `json:"followed"` // messages that followers were shown
	Unread     int `json:"unread"`   // streams that could not be read to the end
	Behind     int `json:"behind"`   // followers that never got there

	Found check.Report `json:"found"` // only its verdicts
}

// Check judges a history.
func Check(h *History) *Report {
	r := new(Report)
	for i := range h.Streams {
		r.Add(&h.Streams[i])
	}
	return r
}

// Status returns the verdict on a promise.
func (r *Report) Status(p check.Promise) check.Status {
	switch {
	case r.Found.Verdicts[p].Violations > 0:
		return check.Broken
	case r.Appends == 0 || r.Unread > 0, p == check.AtMostOnce && r.Repeats == 0, p == check.NeverWrong && r.Behind+r.Unanswered > 0:
		return check.NotChecked
	}
	return check.Kept
}

// Broken reports whether a promise was.
func (r *Report) Broken() bool {
	return slices.ContainsFunc(promises, func(p check.Promise) bool { return r.Status(p) == check.Broken })
}

// Err returns nil only if every promise was kept.
func (r *Report) Err() (err error) {
	for _, p := range promises {
		if status := r.Status(p); status != check.Kept {
			err = errors.Join(err, fmt.Errorf("streams: %s: %v", status, p))
		}
	}
	return err
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "%d streams: %d appends acknowledged, %d unanswered, %d repeated; %d reads; %d messages followed; %d streams unread, %d followers behind\n",
		r.Streams, r.Appends, r.Unanswered, r.Repeats, r.Reads, r.Followed, r.Unread, r.Behind)
	for _, p := range promises {
		fmt.Fprintf(w, "  %-11s  %d. %v\n", r.Status(p), p+1, p)
		for _, example := range r.Found.Verdicts[p].Examples {
			fmt.Fprintln(w, "                 ", example)
		}
	}
}

// A checker checks one stream. Its places count messages: an offset's is how many come before it.
type checker struct {
	*Stream
	report  *Report
	content []uint64
	places  map[string]int // by offset
	offsets map[int]string // by place
	events  []event
}

// An event is a call, and where it lies in the stream's order: an append at an odd point, and a read at an even one.
type event struct {
	point        int
	began, ended time.Duration
	what         string
}

// Add judges one more stream.
func (r *Report) Add(s *Stream) {
	c := checker{Stream: s, report: r, places: map[string]int{Beginning: 0}, offsets: map[int]string{0: Beginning}}
	r.Streams++
	for _, oddity := range s.Oddities {
		c.fail(check.NeverWrong, "%s", oddity)
	}
	if len(s.Final) == 0 || !s.Final[len(s.Final)-1].UpToDate {
		r.Unread++
		return
	}
	for _, page := range s.Final {
		c.content = append(c.content, page.Serials...)
		c.name(len(c.content), page.Next)
	}
	c.checkAppends()
	c.checkReads()
	c.checkOrder()
	for _, reached := range s.Followers {
		if reached != c.offsets[len(c.content)] {
			r.Behind++
		}
	}
}

func (c *checker) fail(p check.Promise, format string, args ...any) {
	c.report.Found.Fail(p, c.Path+": "+format, args...)
}

// name notes that an answer has given a place an offset.
func (c *checker) name(place int, offset string) {
	if other, ok := c.places[offset]; ok && other != place {
		c.fail(check.NeverWrong, "offset %s is after %d messages, and after %d", offset, other, place)
	} else if other, ok := c.offsets[place]; ok && other != offset {
		c.fail(check.NeverWrong, "the place after %d messages is offset %s, and %s", place, other, offset)
	} else {
		c.places[offset], c.offsets[place] = place, offset
	}
}

func (c *checker) checkAppends() {
	found := make(map[uint64]int, len(c.content))
	for i, serial := range c.content {
		if _, twice := found[serial]; twice && serial != 0 {
			c.fail(check.AtMostOnce, "message %d is in the stream twice", serial)
		}
		found[serial] = i
	}
	for _, a := range c.Appends {
		i, there := found[a.Serial]
		delete(found, a.Serial)
		if c.report.Repeats += a.Repeats; a.Ended == 0 {
			c.report.Unanswered++
			a.Ended = math.MaxInt64
		} else if c.report.Appends++; !there {
			c.fail(check.Saved, "message %d was acknowledged, and is not in the stream", a.Serial)
		}
		if a.Accepted > 1 {
			c.fail(check.AtMostOnce, "%d tries of message %d were each taken as the first", a.Accepted, a.Serial)
		}
		if !there {
			continue
		}
		if c.events = append(c.events, event{2*i + 1, a.Began, a.Ended, "an append"}); a.Next != "" {
			c.name(i+1, a.Next)
		}
	}
	for serial, i := range found {
		c.fail(check.NeverWrong, "nobody appended the message at place %d, whose serial is %d", i, serial)
	}
}

// checkReads takes the reads in the order of their answers, so each begins at an offset that has been named.
func (c *checker) checkReads() {
	for _, r := range c.Reads {
		if c.report.Reads++; r.Followed {
			c.report.Followed += len(r.Serials)
		}
		from, known := c.places[r.From]
		end := from + len(r.Serials)
		if !known || end > len(c.content) || !slices.Equal(r.Serials, c.content[from:end]) {
			c.fail(check.NeverWrong, "a read from %s to %s gave %d messages that the stream does not have there", r.From, r.Next, len(r.Serials))
			continue
		}
		c.name(end, r.Next)
		if !r.UpToDate {
			r.Began = 0 // it does not claim that nothing came later
		}
		c.events = append(c.events, event{2 * end, r.Began, r.Ended, "a read"})
	}
	last := ""
	for place := range len(c.content) + 1 {
		if offset, named := c.offsets[place]; named && offset <= last {
			c.fail(check.NeverWrong, "offset %s comes after %s", offset, last)
		} else if named {
			last = offset
		}
	}
}

// checkOrder demands that no call lies before one that had ended when it began.
func (c *checker) checkOrder() {
	slices.SortFunc(c.events, func(a, b event) int { return cmp.Or(b.point-a.point, cmp.Compare(b.began, a.began)) })
	first := event{ended: math.MaxInt64} // to end, of those so far
	for _, e := range c.events {
		if first.point > e.point && first.ended < e.began {
			c.fail(check.Linearizable, "%s at place %d began %v after %s at place %d had ended", e.what, (e.point+1)/2, e.began-first.ended, first.what, (first.point+1)/2)
		}
		if e.ended < first.ended {
			first = e
		}
	}
}
