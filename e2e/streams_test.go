package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/daemon/admin"
	streamclient "github.com/ferrybook/mayfly/internal/streamapi/client"
	"github.com/ferrybook/mayfly/internal/streams"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

func (c cluster) streams() *streamclient.Client {
	return &streamclient.Client{Gateways: func() []string { return []string{c.URL()} }, Token: c.env("MAYFLY_TOKEN"), Patience: patience}
}

// streamCommand returns a command of mayfly that calls the cluster's gateway.
func (c cluster) streamCommand(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.t.Context(), program("mayfly"), args...)
	cmd.Env = slices.Concat(os.Environ(), c.Env, []string{"MAYFLY_GATEWAY=" + c.URL()})
	return cmd
}

// piped runs one with some input, and returns all that it printed.
func (c cluster) piped(input string, args ...string) (string, error) {
	cmd := c.streamCommand(args...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// appendTo appends text, and returns the next offset.
func (c cluster) appendTo(stream, text string) string {
	c.t.Helper()
	out, err := c.piped(text, "append", stream)
	if err != nil {
		c.t.Fatalf("%v: %s", err, out)
	}
	lines := strings.Split(strings.TrimSpace(out), "\n")
	return lines[len(lines)-1]
}

func (c cluster) streamHolds(stream, want string) {
	c.t.Helper()
	if got, err := c.streamCommand("tail", stream, "--follow=false").Output(); err != nil || string(got) != want {
		c.t.Errorf("%s holds %d bytes, %.80q, want %d (%v)", stream, len(got), got, len(want), err)
	}
}

func TestPipesLoseNothingWhileGatewaysAndLeadersDie(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.appendTo("pipe", "")
	var got, want bytes.Buffer
	reader, writer := c.streamCommand("tail", "pipe"), c.streamCommand("append", "pipe", "--close")
	reader.Stdout = &got
	input := must(writer.StdinPipe())
	check(t, reader.Start())
	check(t, writer.Start())
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for i := 0; ; i++ {
			line := fmt.Sprintf("%d %s\r\n", i, rand.Text())
			if i%200 == 7 {
				line = strings.Repeat("é"+rand.Text(), 50_000) + "\n" // longer than a batch
			}
			io.MultiWriter(&want, input).Write([]byte(line))
			select {
			case <-stop:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	for range 3 {
		c.signal(c.streamLeaders("pipe")[0], syscall.SIGKILL)
		time.Sleep(time.Second)
		eventually(t, "the gateway runs", func() bool {
			return len(c.processes(admin.KindGateway)) > 0 && alive(c.processes(admin.KindGateway)[0].PID)
		})
		c.signal(c.processes(admin.KindGateway)[0], syscall.SIGKILL)
		time.Sleep(time.Second)
	}
	close(stop)
	<-stopped
	io.MultiWriter(&want, input).Write([]byte("no line end"))
	input.Close()
	defer time.AfterFunc(patience, func() { reader.Process.Kill(); writer.Process.Kill() }).Stop()
	check(t, writer.Wait())
	check(t, reader.Wait())
	if !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("%d bytes went in, and %d others came out", want.Len(), got.Len())
	}
}

func TestStreamsFromTheOutside(t *testing.T) {
	t.Parallel()
	c := beginIn(t, filepath.Join(t.TempDir(), "data"), spawn.Options{
		Flags: []string{"--routes", "0", "--worker", program("bank1"), "--random-kills", "0"}, Env: []string{"MAYFLY_TOKEN=a-token-for-streams"},
	})
	check(t, c.WaitReady(deadline(t)))
	url, bearer := c.URL()+"/v1/stream/big", "Bearer "+c.env("MAYFLY_TOKEN")
	for _, method := range []string{"PUT", "GET", "HEAD", "POST", "PATCH", "DELETE"} {
		if status, _ := c.request(method, url, ""); status != 401 {
			t.Errorf("%s without the token got %d", method, status)
		}
	}
	if status, _ := c.request("GET", url, "", "Authorization", bearer); status != 404 || len(get[admin.Routes](c, "/v1/routes").StreamGroups) > 0 {
		t.Errorf("a read of no stream got %d, or has made the groups", status)
	}

	t.Log("a user's own worker program has streams, and the longest append, in both versions of HTTP")
	longest := strings.Repeat(rand.Text(), streams.MaxAppend)[:streams.MaxAppend]
	http2 := &http.Transport{Protocols: new(http.Protocols)}
	http2.Protocols.SetUnencryptedHTTP2(true)
	defer http2.CloseIdleConnections()
	for _, transport := range []http.RoundTripper{nil, http2} {
		api := c.streams()
		api.HTTP = transport
		must(api.Create(deadline(t), "big", "text/plain"))
		if _, err := api.Producer("big", "text/plain").Append(deadline(t), []byte(longest+"!"), false); streamclient.StatusOf(err) != 413 {
			t.Errorf("an append past the limit got %v", err)
		}
		must(api.Producer("big", "text/plain").Append(deadline(t), []byte(longest), false))
		if page := must(api.Read(deadline(t), "big", "-1", false)); string(page.Body) != longest {
			t.Errorf("%d bytes are read", len(page.Body))
		}
	}
	c.streamHolds("big", longest+longest)

	t.Log("the groups are no routes, and their machine is nobody's default")
	var route admin.Route
	check(t, c.admin("PUT", "/v1/routes/mine", nil, &route))
	if view := get[admin.Routes](c, "/v1/routes"); route.Machine == streams.Name || len(view.Routes) != 1 || len(view.StreamGroups) != streams.Groups {
		t.Errorf("a new route runs %q, and there are %d routes and %d groups", route.Machine, len(view.Routes), len(view.StreamGroups))
	}
	for _, call := range [][2]string{{"DELETE", "$streams-1"}, {"PUT", "$streams-9"}, {"PUT", "other?machine=$streams"}} {
		if c.admin(call[0], "/v1/routes/"+call[1], nil, nil) == nil {
			t.Errorf("%v was let through", call)
		}
	}
	if status, _ := c.request("GET", c.URL()+"/v1/routes/$streams-1/history", "", "Authorization", bearer); status != 400 {
		t.Errorf("a group's history got %d", status)
	}

	t.Log("the commands")
	for _, step := range []struct {
		input, args, want string
		fails             bool
	}{
		{"\ufeff{\r\n \"a\": 1.0\r\n}\r\n[2]", "append j/é?# --type application/json", "_", false},
		{"", `append j/é?# "three"`, "_", false},
		{"", "append j/é?# four", "value 1 of the input is not JSON", true},
		{"", "append j/é?# 5 --at 0000000000000000_0000000000000000", "does not end at", true},
		{"", "append j/é?# 5 --type text/plain", "is application/json", true},
		{"", "append j/é?# --close", "_", false},
		{"", "append j/é?# 6", "closed", true},
		{"", "tail j/é?#", "{\"a\":1.0}\n[2]\n\"three\"\n", false},
		{"", "streams j/", "j/é?#   22     closed  application/json", false},
		{"", "tail nothing", "no stream at this path", true},
		{"", "tail big --from 12", "not an offset", true},
	} {
		if out, err := c.piped(step.input, strings.Fields(step.args)...); (err != nil) != step.fails || !strings.Contains(out, step.want) {
			t.Errorf("mayfly %s: %v: %s", step.args, err, out)
		}
	}
}

// refusesOffset demands that a stream which is as long as ever does not take an offset from what it has lost.
func (c cluster) refusesOffset(stream, lost string) {
	c.t.Helper()
	if page, err := c.streams().Read(deadline(c.t), stream, lost, false); streamclient.StatusOf(err) != 400 {
		c.t.Errorf("an offset of the lost history got %q, %v", page.Body, err)
	}
}

func TestStreamsComeBackFromABackup(t *testing.T) {
	t.Parallel()
	c := start(t)
	long := strings.Repeat(rand.Text()+"\n", 40_000)
	for i := range 12 {
		c.appendTo(fmt.Sprint("s", i), long[:1<<(9+i)])
	}
	must(c.streams().Do(deadline(t), "PUT", "/v1/stream/fork", http.Header{"Stream-Forked-From": {"/v1/stream/s3"}}, []byte("own")))
	runbook := rehearsal{t, t.TempDir(), []string{"D=" + c.Dir, "B=backups/monday"}}
	runbook.run("Backup", 0)
	lost := c.appendTo("s0", "lost")
	c.Kill()
	runbook.run("Restore", 0)
	check(t, c.Restart(deadline(t)))
	for i := range 12 {
		c.streamHolds(fmt.Sprint("s", i), long[:1<<(9+i)])
	}
	c.streamHolds("fork", long[:1<<12]+"own")
	c.appendTo("s0", "anew")
	c.appendTo("s0", "more")
	c.refusesOffset("s0", lost)
}

func TestStreamsGoOnAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := start(t, "--shards", "8", "--replicas", "1", "--routes", "0", "--store-latency", "0,0")
	const stream = "lost"
	name := streams.GroupNames()[streams.GroupOf(stream)]
	lost := c.appendTo(stream, "lost")
	c.settled("$catalog")
	c.wipeAndForget(shardsOf(c.settled(name))...)
	eventually(t, name+" has stopped", func() bool { return strings.Contains(c.route(name).Trouble, "empty or damaged") })
	if out, err := command(t, nil, "status", "--admin", c.Admin); err == nil || !strings.Contains(out, name+" is not serving") {
		t.Errorf("status: %v\n%s", err, out)
	}
	c.mustAcceptLoss("The loss is accepted", name)
	c.appendTo(stream, "anew")
	c.appendTo(stream, "more")
	c.streamHolds(stream, "anewmore")
	c.refusesOffset(stream, lost)
}
