package awstest

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"sync"
)

// A stash holds long binary attributes, which DynamoDB never looks into, and kumo holds a
// ticket for each. To parse them as JSON, four times a call and under the race detector,
// would take the cores that the cluster needs. Equal values have equal tickets.
type stash struct{ values sync.Map } // in base64, by ticket

const (
	// A ticket is this, the length of its value and a hash. It is valid base64 itself.
	ticketPrefix = "Stashed/"
	lengthDigits = 8
	longBinary   = 128
)

// deposit exchanges the long binary attributes in a request for tickets.
func (s *stash) deposit(body []byte) []byte {
	return replaceBinaries(body, func(value []byte) []byte {
		if len(value) < longBinary {
			return value
		}
		ticket := fmt.Sprintf("%s%0*d%x", ticketPrefix, lengthDigits, len(value), sha256.Sum256(value))
		s.values.Store(ticket, bytes.Clone(value))
		return []byte(ticket)
	})
}

// redeem exchanges the tickets in an answer for their values.
func (s *stash) redeem(body []byte) []byte {
	return replaceBinaries(body, func(ticket []byte) []byte {
		if value, ok := s.values.Load(string(ticket)); ok {
			return value.([]byte)
		}
		return ticket
	})
}

// binarySize returns the bytes in a binary attribute, which may be a ticket.
func binarySize(attribute string) int {
	n := len(attribute)
	if rest, ok := strings.CutPrefix(attribute, ticketPrefix); ok {
		n, _ = strconv.Atoi(rest[:lengthDigits])
	}
	return base64.StdEncoding.DecodedLen(n)
}

func replaceBinaries(body []byte, replace func([]byte) []byte) (out []byte) {
	const opening, closing = `{"B":"`, `"`
	for {
		before, rest, found := bytes.Cut(body, []byte(opening))
		if out = append(out, before...); !found {
			return out
		}
		value, after, _ := bytes.Cut(rest, []byte(closing))
		out = append(append(append(out, opening...), replace(value)...), closing...)
		body = after
	}
}
