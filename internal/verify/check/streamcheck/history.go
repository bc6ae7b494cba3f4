// Package streamcheck decides whether what the clients of streams saw keeps Mayfly's promises.
//
// Every message has a serial of its own, and each stream is read whole at the end. That gives the one
// order which every append and read must fit, so there is none to search for.
package streamcheck

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"
)

// A History is what one generator sent and got. Its times are from one clock.
type History struct {
	Streams []Stream `json:"streams,omitempty"`
}

// A Stream is the history of one stream, which only this generator has written.
type Stream struct {
	Path    string   `json:"path,omitempty"`
	Appends []Append `json:"appends,omitempty"`
	Reads   []Read   `json:"reads,omitempty"`
	// Final is the pages of a read from the beginning, made after all appends had ended.
	Final []Read `json:"final,omitempty"`
	// Followers has where each follower of the stream had got to in the end.
	Followers []string `json:"followers,omitempty"`
	// Oddities describes answers that no valid request may get.
	Oddities []string `json:"oddities,omitempty"`
}

// An Append is all the tries of one message.
type Append struct {
	Serial   uint64        `json:"serial,omitempty"`
	Began    time.Duration `json:"began,omitempty"`    // when the first try was sent
	Ended    time.Duration `json:"ended,omitempty"`    // when the first success came, or 0
	Next     string        `json:"next,omitempty"`     // the offset after it, if an answer has said so
	Accepted int           `json:"accepted,omitempty"` // how many tries were told that they had appended it
	Repeats  int           `json:"repeats,omitempty"`  // how many succeeded after the first
}

// A Read is one page.
type Read struct {
	Began    time.Duration `json:"began,omitempty"`
	Ended    time.Duration `json:"ended,omitempty"`
	From     string        `json:"from,omitempty"`
	Next     string        `json:"next,omitempty"`
	Serials  []uint64      `json:"serials,omitempty"` // 0 stands for bytes that are no message
	UpToDate bool          `json:"up_to_date,omitempty"`
	Followed bool          `json:"followed,omitempty"`
}

// Beginning is the offset of an empty stream.
const Beginning = "0000000000000000_0000000000000000"

const magic = "mayfly streams history 1\n"

// Save writes the history to a file.
func (h *History) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	w.WriteString(magic)
	encoder := json.NewEncoder(w)
	for i := 0; i < len(h.Streams) && err == nil; i++ {
		err = encoder.Encode(&h.Streams[i])
	}
	return errors.Join(err, w.Flush(), f.Close())
}

// Load reads a saved history. It returns nil if the file is of another kind.
func Load(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := bufio.NewReader(f)
	if head, _ := r.Peek(len(magic)); string(head) != magic {
		return nil, nil
	}
	r.Discard(len(magic))
	h := new(History)
	for decoder := json.NewDecoder(r); ; {
		var s Stream
		if err := decoder.Decode(&s); err == io.EOF {
			return h, nil
		} else if err != nil {
			return nil, err
		}
		h.Streams = append(h.Streams, s)
	}
}
