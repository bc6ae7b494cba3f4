package pool

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http/httputil"
	"slices"
	"strconv"
	"time"
)

const maxBody = 64 << 20

var errMalformed = errors.New("malformed HTTP answer")

type conn struct {
	net.Conn
	in   *bufio.Reader
	buf  [1024]byte // most requests and bodies fit
	used time.Time
	last bool // the server will take no more requests on it
}

func newConn(c net.Conn) *conn { return &conn{Conn: c, in: bufio.NewReaderSize(c, 1280)} }

func (c *conn) exchange(request []byte) (status int, body []byte, err error) {
	if _, err := c.Write(request); err != nil {
		return 0, nil, err
	}
	return c.readAnswer(c.buf[:0])
}

func (c *conn) readAnswer(buf []byte) (status int, body []byte, err error) {
	line, err := c.line()
	if err != nil {
		return 0, buf, err
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return 0, buf, errMalformed
	}
	if status, err = strconv.Atoi(string(line[9:12])); err != nil {
		return 0, buf, errMalformed
	}
	length, chunked, err := c.readHeaders()
	switch {
	case err != nil:
		return 0, buf, err
	case chunked:
		out := bytes.NewBuffer(buf)
		if _, err = out.ReadFrom(io.LimitReader(httputil.NewChunkedReader(c.in), maxBody)); err == nil {
			_, _, err = c.readHeaders() // the trailer
		}
		return status, out.Bytes(), err
	case length < 0 || length > maxBody:
		return 0, buf, errMalformed
	}
	body = slices.Grow(buf, length)[:length]
	_, err = io.ReadFull(c.in, body)
	return status, body, err
}

func (c *conn) readHeaders() (length int, chunked bool, err error) {
	for length = -1; ; {
		line, err := c.line()
		if err != nil || len(line) == 0 {
			return length, chunked, err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case is(name, "Content-Length"):
			if length, err = strconv.Atoi(string(value)); err != nil {
				return 0, false, errMalformed
			}
		case is(name, "Transfer-Encoding"):
			chunked = is(value, "chunked")
		case is(name, "Connection"):
			c.last = is(value, "close")
		}
	}
}

func is(b []byte, s string) bool { return len(b) == len(s) && bytes.EqualFold(b, []byte(s)) }

func (c *conn) line() ([]byte, error) {
	line, err := c.in.ReadSlice('\n')
	return bytes.TrimRight(line, "\r\n"), err
}
