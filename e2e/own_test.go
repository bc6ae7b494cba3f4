package e2e

import (
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/internal/verify/spawn"
)

// curl returns the body of an answer, and then its status.
func curl(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(deadline(t), "curl", append([]string{"-sS", "--noproxy", "*", "-w", " %{http_code}"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("curl %q: %v\n%s", args, err, out)
	}
	return string(out)
}

func TestTheLockServiceAnswersCurl(t *testing.T) {
	t.Parallel()
	c, err := spawn.Start(deadline(t), spawn.Options{
		Program: program("mayfly"), Dir: t.TempDir(), Flags: []string{"--worker", program("locks"), "--routes=0"}, Env: []string{"MAYFLY_TOKEN=secret"},
	})
	check(t, err)
	defer c.Stop()
	const token = "Authorization: Bearer secret"
	office := c.URL() + "/v1/routes/office"
	printer := office + "/scopes/printer"
	for _, step := range []struct {
		args []string
		want string
	}{
		// The streams need no flag, and do not become the cluster's first machine.
		{[]string{"-X", "PUT", c.URL() + "/v1/stream/notes", "-H", token, "-H", "Content-Type: text/plain", "-d", "a note"}, " 201"},
		{[]string{c.URL() + "/v1/stream/notes?offset=-1", "-H", token}, "a note 200"},
		{[]string{"-X", "PUT", c.AdminURL() + "/v1/routes/office"}, `examples/locks.locks"`},
		{[]string{printer + "/commands", "-H", "Idempotency-Key: 1", "-d", "acquire eve 600000"}, "} 401"},
		{[]string{printer + "/queries", "-d", ""}, "} 401"},
		{[]string{printer}, "} 401"},
		{[]string{office + "/history"}, "} 401"},
		{[]string{printer + "/commands", "-H", token, "-H", "Idempotency-Key: 1", "-d", "acquire ada 600000"}, "acquired with token 1 200"},
		{[]string{printer + "/commands", "-H", token, "-H", "Idempotency-Key: 2", "-d", "acquire grace 1000"}, "held by ada 200"},
		{[]string{printer + "/commands", "-H", token, "-H", "Idempotency-Key: 3", "-H", "If-Match: *", "-d", "release ada"}, "} 400"},
		{[]string{printer + "/commands", "-H", token, "-H", "Idempotency-Key: 1", "-H", "Transfer-Encoding: chunked", "-d", "acquire ada 600000"}, "acquired with token 1 200"},
		{[]string{printer, "-H", token}, "held by ada 200"},
		{[]string{office + "/history", "-H", token}, `"scope":"printer","key":"2","command":"acquire grace 1000","answer":"held by ada"}]`},
		{[]string{c.AdminURL() + "/metrics"}, `{op="command",process="gateway-0",status="200"} 3`},
	} {
		if got := strings.ReplaceAll(curl(t, step.args...), "}\n", "}"); !strings.Contains(got, step.want) {
			t.Errorf("curl %q\n got %.500s\nwant %s", step.args, got, step.want)
		}
	}
}

// Every worker is a function in AWS's emulator, and is replaced twice.
func TestTheLockServiceRunsOnLambda(t *testing.T) {
	const timeout = 8 * time.Second
	_, store := awstest.StartStorage(t).NewStore(t)
	functions := awstest.StartLambda(t, awstest.Function{
		Name: "ferry", Program: program("locks"), Timeout: timeout, Concurrency: 30, Env: []string{lambda.EnvStore + "=" + store}, Log: io.Discard,
	})
	options := onLambda(functions.Endpoint, store)
	options.Program, options.Dir = program("mayfly"), filepath.Join(t.TempDir(), "data")
	c, err := spawn.Start(deadline(t), options)
	check(t, err)
	defer c.Stop()
	send := func(key, command string) string {
		return curl(t, c.URL()+"/v1/routes/route-1/scopes/printer/commands", "--fail", "--retry", "5", "-H", "Idempotency-Key: "+key, "-d", command)
	}
	first := send("first", "acquire ada 600000")
	for n, began := 0, time.Now(); time.Since(began) < 2*timeout; n++ {
		if got := send(fmt.Sprint(n), "acquire grace 1000"); !strings.HasSuffix(got, "held by ada 200") {
			t.Fatalf("a rival got %s", got)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if again := send("first", "acquire ada 600000"); !strings.HasSuffix(first, "acquired with token 1 200") || !strings.HasSuffix(again, "acquired with token 1 200") {
		t.Errorf("%s became %s", first, again)
	}
	if counts := functions.Counts(); counts.Returned < 10 || counts.Warm == 0 {
		t.Errorf("too few invocations for what the test claims: %+v", counts)
	}
}

func TestAProgramWithoutTheLambdaPackageSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	cmd := exec.Command(program("mayfly-worker"))
	cmd.Env = []string{"AWS_LAMBDA_RUNTIME_API=127.0.0.1:1"}
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "mayflylambda.Main") {
		t.Errorf("%v: %s", err, out)
	}
}
