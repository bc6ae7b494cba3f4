// Package sse reads the server-sent events that a gateway writes: lines that end in a line feed,
// and at most one of data in each event.
package sse

import "bytes"

// MediaType is what a request accepts, to be answered with events.
const MediaType = "text/event-stream"

// Next begins the comment by which a stream of a log says how far it has read, if that is past its last event. An index follows.
const Next = "next "

// An Event points into the bytes that it was read from. A comment is an event with no data.
type Event struct{ ID, Data, Comment []byte }

// Split is a [bufio.SplitFunc] that yields whole events. One that is cut short is dropped.
func Split(stream []byte, _ bool) (advance int, event []byte, _ error) {
	end := bytes.Index(stream, []byte("\n\n"))
	if end < 0 {
		return 0, nil, nil
	}
	return end + 2, stream[:end+1], nil
}

// Parse reads one of the events that Split yields.
func Parse(event []byte) (e Event) {
	for line := range bytes.Lines(event) {
		name, value, _ := bytes.Cut(line[:len(line)-1], []byte(":"))
		switch value = bytes.TrimPrefix(value, []byte(" ")); string(name) {
		case "":
			e.Comment = value
		case "id":
			e.ID = value
		case "data":
			e.Data = value
		}
	}
	return e
}
