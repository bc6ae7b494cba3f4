package remote

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/store/wire"
)

// challenge returns an error unless a new connection leads to a shard, which has proved that.
func challenge(ctx context.Context, socket net.Conn, s auth.Security, shard int) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	hello := wire.Hello{Challenge: rand.Text()}
	if _, err := socket.Write(hello.Append(nil)); err != nil {
		return err
	}
	var a wire.Answer
	body, err := wire.ReadBody(socket, wire.MaxHello)
	if err == nil {
		err = a.Parse(body)
	}
	if mismatch, ok := errors.AsType[*protocol.MismatchError](a.Err); ok { // nothing else is believed of a stranger
		return fmt.Errorf("turned away: %w", mismatch)
	} else if err != nil {
		return err
	}
	name, err := s.Proved(hello.Challenge, a.Proof)
	if err == nil && name != strconv.Itoa(shard) {
		return fmt.Errorf("this is shard %s", name)
	}
	return err
}
