package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
)

// serveJetStream runs one unmodified NATS server, which syncs each write of a stream's Raft log.
func serveJetStream(m member) {
	delaySyncs(func(path string) bool { return strings.Contains(path, "/_js_/") && strings.HasSuffix(path, ".blk") })
	port := func(addr string) int { return must(net.ResolveTCPAddr("tcp", addr)).Port }
	s := must(server.NewServer(&server.Options{
		ServerName: strconv.Itoa(m.index), Host: "127.0.0.1", Port: port(m.clientAddr),
		JetStream: true, StoreDir: m.dir, SyncAlways: true,
		Cluster: server.ClusterOpts{Name: "peers", Host: "127.0.0.1", Port: port(m.raftAddrs[m.index])},
		Routes:  server.RoutesFromStr("nats://" + strings.Join(m.raftAddrs, ",nats://")),
	}))
	s.ConfigureLogger()
	s.Start()
	s.WaitForShutdown()
}

// A jetStream has a subject for each seat, and a hold is the first message there.
type jetStream struct {
	conns   [members]*nats.Conn
	clients [members]jetstream.JetStream
	leaders []int // by stream, as they were at the start
}

func startJetStream(c *cluster) peer {
	j := &jetStream{leaders: make([]int, *streams)}
	for i, addr := range c.spawnMembers("jetstream-member") {
		await(func() (err error) { j.conns[i], err = nats.Connect(addr); return err })
		j.clients[i] = must(jetstream.New(j.conns[i], jetstream.WithPublishAsyncMaxPending(1<<22), jetstream.WithPublishAsyncTimeout(timeout)))
	}
	var creating errgroup.Group
	creating.SetLimit(16)
	for n := range *streams {
		creating.Go(func() error { await(func() error { return j.create(n) }); return nil })
	}
	check(creating.Wait())
	return j
}

func (j *jetStream) create(n int) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	s, err := j.clients[n%members].CreateStream(ctx, jetstream.StreamConfig{
		Name: fmt.Sprint("s", n), Subjects: []string{fmt.Sprint("s", n, ".*")},
		Storage: jetstream.FileStorage, Replicas: members, Duplicates: time.Hour,
	})
	if err == nil {
		j.leaders[n], err = strconv.Atoi(s.CachedInfo().Cluster.Leader)
	}
	return err
}

func (j *jetStream) send(r *request) {
	n, id := int(r.route())%*streams, r.id()
	ack, err := j.clients[j.leaders[n]].PublishAsync(fmt.Sprint("s", n, ".", r.seat()), r.command[:],
		jetstream.WithMsgID(fmt.Sprintf("%x", id)), jetstream.WithExpectLastSequencePerSubject(0))
	if err != nil {
		r.finish(failed)
		return
	}
	go func() {
		select {
		case <-ack.Ok():
			r.finish(granted)
		case err := <-ack.Err():
			if refusal, ok := errors.AsType[*jetstream.APIError](err); ok && strings.HasPrefix(refusal.Description, "wrong last sequence") {
				r.finish(taken)
			} else {
				r.finish(failed)
			}
		}
	}()
}

func (j *jetStream) close() {
	for _, c := range j.conns {
		c.Close()
	}
}
