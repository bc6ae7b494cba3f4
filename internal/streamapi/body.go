package streamapi

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/internal/streams"
)

// This file writes pages. Many readers may share a page's bytes, so each encodes and sends only a piece at a time.

const pieceSize = 64 << 10

var buffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, pieceSize) }}

// sendBody sends whatever a function writes.
func sendBody(to io.Writer, write func(*bufio.Writer)) error {
	w := buffers.Get().(*bufio.Writer)
	defer buffers.Put(w)
	defer w.Reset(nil)
	w.Reset(inPieces{to})
	write(w)
	return w.Flush()
}

// inPieces splits the long writes that a buffer lets past.
type inPieces struct{ io.Writer }

func (w inPieces) Write(p []byte) (sent int, err error) {
	for piece := range slices.Chunk(p, pieceSize) {
		n, err := w.Writer.Write(piece)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// writeArray writes the lines of a JSON stream as an array.
func writeArray(w *bufio.Writer, lines []byte) {
	w.WriteByte('[')
	for line := range bytes.Lines(bytes.TrimSuffix(lines, []byte("\n"))) {
		message, more := bytes.CutSuffix(line, []byte("\n"))
		if w.Write(message); more {
			w.WriteByte(',')
		}
	}
	w.WriteByte(']')
}

// arrayLength returns how many bytes writeArray writes.
func arrayLength(lines []byte) int { return max(len(lines), 1) + 1 }

// writeEvents writes a page as a data event, unless it is empty, and a control event. They give the offset end.
func writeEvents(w *bufio.Writer, p page, end streams.Offset, cursor string) {
	next := p.head.Place(end).String()
	if len(p.data) > 0 {
		w.WriteString("event: data\ndata:")
		switch {
		case isJSON(p.head.ContentType):
			writeArray(w, p.data)
		case p.head.IsPlainText():
			writeLines(w, p.data)
		default:
			encoder := base64.NewEncoder(base64.StdEncoding, w)
			encoder.Write(p.data)
			encoder.Close()
		}
		w.WriteString("\nid:" + next + "\n\n")
	}
	w.WriteString("event: control\ndata:{\"streamNextOffset\":\"" + next + `"`)
	if p.ended() {
		w.WriteString(`,"streamClosed":true`)
	} else {
		w.WriteString(`,"streamCursor":"` + cursor + `"`)
	}
	if p.upToDate() {
		w.WriteString(`,"upToDate":true`)
	}
	w.WriteString("}\nid:" + next + "\n\n")
}

// writeLines writes text as an event's data. Any of CR, LF and CRLF ends a line there, so each
// becomes a new line of data, and none can end the event. A reader drops one space after the colon.
func writeLines(w *bufio.Writer, text []byte) {
	for {
		if bytes.HasPrefix(text, []byte(" ")) {
			w.WriteByte(' ')
		}
		end := bytes.IndexAny(text, "\r\n")
		if end < 0 {
			w.Write(text)
			return
		}
		w.Write(text[:end])
		w.WriteString("\ndata:")
		if bytes.HasPrefix(text[end:], []byte("\r\n")) {
			end++
		}
		text = text[end+1:]
	}
}
