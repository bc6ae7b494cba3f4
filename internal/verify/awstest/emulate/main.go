// Command emulate serves a worker program as the Lambda function "worker", on loopback, with
// AWS's runtime interface emulator for each environment. See docs/operate/aws.md.
package main

import (
	"context"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

func main() {
	port := flag.String("port", "9001", "the `port` of the Invoke API")
	timeout := flag.Duration("timeout", time.Minute, "how long an invocation lasts")
	if flag.Parse(); flag.NArg() != 1 || *timeout < time.Second {
		log.Fatal("usage: emulate [-port 9001] [-timeout 1m] PROGRAM")
	}
	emulator, err := exec.LookPath(filepath.Join(awstest.Root(), "bin", "emulators", "aws-lambda-rie"))
	if err != nil {
		log.Fatalf("%v: run `make emulators`", err)
	}
	program, err := filepath.Abs(flag.Arg(0))
	if err == nil {
		_, err = exec.LookPath(program)
	}
	if err != nil {
		log.Fatal(err)
	}
	l, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", *port))
	if err != nil {
		log.Fatal(err)
	}
	function := awstest.Function{Name: "worker", Program: program, Timeout: *timeout, Concurrency: 200, Log: os.Stderr}
	lambda := awstest.NewLambda(emulator, function, log.Printf, log.Printf)
	defer lambda.Stop()
	server := &http.Server{Handler: lambda}
	defer server.Shutdown(context.Background())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log.Printf("serving %s as the function %q at http://%s", program, function.Name, l.Addr())
	go server.Serve(l)
	<-ctx.Done()
}
