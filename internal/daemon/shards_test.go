package daemon

import (
	"net"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// Bug F9. The call is to end by what its shard does, which here is to hang up.
func TestAChangeOfTheFileEndsNoCallToAShard(t *testing.T) {
	shard, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer shard.Close()
	cfg := remote.Config{Shards: []string{shard.Addr().String()}, Security: auth.Security{Token: "token"}, Cluster: "c", Instance: "i"}
	shards, err := remote.Dial(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer shards.Close()

	ended := make(chan error, 1)
	shards.Read(0, store.Counter("p"), func(_ store.Page, err error) { ended <- err })
	conn, err := shard.Accept()
	if err != nil {
		t.Fatal(err)
	}
	shards.SetShards(append(cfg.Shards, ""))
	conn.Close()
	if err := <-ended; err == nil || strings.Contains(err.Error(), "client closed") {
		t.Errorf("the call ended with %v", err)
	}
}
