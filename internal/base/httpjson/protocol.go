package httpjson

import (
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/protocol"
)

// protocolHeader carries protocol.Number in every call and every answer.
const protocolHeader = "Mayfly-Protocol"

// NewFleetClient is NewClient for a machine's calls to the rest of its cluster. An answer that
// does not name this program's protocol is a [*protocol.MismatchError].
func NewFleetClient(s auth.Security) (*Client, error) {
	c, err := NewClient(s)
	if err != nil {
		return nil, err
	}
	c.fleet, c.ward = true, newWard()
	return c.over(c.model), nil
}

func nameProtocol(h http.Header) { h.Set(protocolHeader, strconv.Itoa(protocol.Number)) }

var complaints = rate.Sometimes{Interval: 30 * time.Second}

func checkProtocol(peer string, h http.Header) error {
	theirs, _ := strconv.Atoi(h.Get(protocolHeader)) // 0 stands for none
	err := protocol.Check(peer, theirs)
	if err != nil {
		complaints.Do(func() { slog.Warn("a program of another release is refused", "cause", err) })
	}
	return err
}

// sameProtocol reports whether a request names this program's protocol. If not, it refuses it.
func sameProtocol(w http.ResponseWriter, r *http.Request) bool {
	err := checkProtocol("the caller at "+r.RemoteAddr, r.Header)
	if err != nil {
		Refuse(w, http.StatusConflict, "other_protocol", err.Error())
	}
	return err == nil
}
