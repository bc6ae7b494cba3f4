package courier

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Bug A410. A long poll that has had to read the history goes on as a Tail, and its gateway passes on the empty page.
func TestATailWaitsAsLongAsALongPollMay(t *testing.T) {
	const longest = 10 * time.Second
	v := newVigil()
	v.call(mail.Request{Verb: mail.Tail, From: 5, Limit: 10, Wait: longest}, 1)
	var err error
	if v.pass(longest - time.Millisecond); v.ended() > 0 {
		err = errors.New("an empty page came early")
	}
	knownissue.Expect(t, "A410", "came early", err)
}
