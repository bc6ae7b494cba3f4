package natsbox

import (
	"encoding/binary"
	"encoding/hex"
	"strings"

	"github.com/nats-io/nats.go"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// sumSize is the length of a postmark's checksum.
const sumSize = 8

// postmark returns what travels as a letter's reply subject: a checksum of all that is published, and then the mark.
// A letter's own seal does not say whom it is for, and the largest leaves no room for another.
func postmark(subject string, m mark, letter []byte) string {
	sum := checksum(subject, m, letter)
	return string(sum[:]) + string(m)
}

func checksum(subject string, m mark, letter []byte) (text [sumSize]byte) {
	var sum [sumSize / 2]byte
	binary.BigEndian.PutUint32(sum[:], codec.ChecksumOfWords(letter, subject, " ", string(m)))
	hex.Encode(text[:], sum[:])
	return text
}

// checked returns a handler of a subscription that drops whatever was not published to it just so. The subscription
// too may have been changed on its way to the server. What is passed on has only the mark for its reply subject.
func checked(subscribed string, handle nats.MsgHandler) nats.MsgHandler {
	stem, anyLane := strings.CutSuffix(subscribed, "*")
	return func(m *nats.Msg) {
		if len(m.Reply) < sumSize {
			return
		}
		marked := m.Reply[sumSize:]
		ours := m.Subject == subscribed || anyLane && strings.HasPrefix(m.Subject, stem)
		sum := checksum(m.Subject, mark(marked), m.Data)
		//guard:letter-reaches-only-its-address true
		if ours && m.Reply[:sumSize] == string(sum[:]) {
			m.Reply = marked
			handle(m)
		}
	}
}
