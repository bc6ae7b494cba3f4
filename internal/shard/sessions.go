package shard

import (
	"errors"

	"github.com/ferrybook/mayfly/store"
)

// A session is the calls of one process, over all its connections. By the last of them, the
// process can tell whether it has gone back in time: see package remote.
type session struct {
	id    uint64
	last  uint32 // that call's mark
	users int    // connections, calls under way, and partitions whose newest claim is its
}

// sessions keeps each for as long as it could write.
type sessions struct {
	byID    map[uint64]*session
	holders map[string]holder // by partition
}

type holder struct {
	*session
	incarnation store.Incarnation
}

var errOvertaken = errors.New("the session has gone on over another connection")

func (ss *sessions) join(id uint64) *session {
	if ss.byID[id] == nil {
		ss.byID[id] = &session{id: id}
	}
	return ss.byID[id].use()
}

// use counts one more user of a session, which may be nil.
func (s *session) use() *session {
	if s != nil {
		s.users++
	}
	return s
}

// leave undoes use.
func (ss *sessions) leave(s *session) {
	if s == nil {
		return
	}
	if s.users--; s.users == 0 {
		delete(ss.byID, s.id)
	}
}

// won notes that a session has won a claim.
func (ss *sessions) won(s *session, b store.Bid) {
	if was := ss.holders[b.Partition]; b.Incarnation >= was.incarnation {
		ss.holders[b.Partition] = holder{s.use(), b.Incarnation}
		ss.leave(was.session)
	}
}

// follow makes a call the last of the connection's session, unless that has had one elsewhere since this connection's last.
func (c *conn) follow(mark uint32) error {
	switch {
	case c.session == nil:
	//guard:session-has-one-connection-at-a-time false
	case c.session.last != c.last:
		return errOvertaken
	default:
		c.last, c.session.last = mark, mark
	}
	return nil
}
