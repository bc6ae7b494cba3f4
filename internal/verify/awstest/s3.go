package awstest

import (
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
)

// Bucket is the name of an [S3]'s bucket.
const Bucket = "mayfly"

// S3 is versitygw: a real S3 server, which checks signatures and conditions, and keeps each object as a file.
type S3 struct {
	Endpoint string // on loopback, behind a proxy at which [S3.Meddle] acts
	Direct   string // without that proxy
	Dir      string // has the bucket's files

	meddler atomic.Pointer[Meddler]
}

// A Meddler answers a request itself, or passes it on to the server.
type Meddler func(w http.ResponseWriter, r *http.Request, server http.Handler)

// StartS3 starts a server with one empty bucket, which lasts as long as the test. It changes no
// environment, so the test may be parallel. Its clients need [Credentials] or [Environment].
func StartS3(t testing.TB) *S3 {
	t.Helper()
	program, root := emulator(t, "versitygw"), t.TempDir()
	s := &S3{Dir: filepath.Join(root, Bucket)}
	if err := os.Mkdir(s.Dir, 0o700); err != nil {
		t.Fatal(err)
	}
	gateway, err := serve(func(addr string) *exec.Cmd {
		return exec.Command(program, "--port", addr, "--access", key, "--secret", key, "--region", region, "--quiet", "--keep-alive", "posix", "--io-buffer-size", "32768", root)
	})
	if err != nil {
		t.Fatal("versitygw:", err)
	}
	server := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.addr})
	// A kept connection that the server has just closed would fail a DELETE, which is not sent again.
	server.Transport = &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	server.ErrorHandler = func(w http.ResponseWriter, r *http.Request, err error) {
		if r.Context().Err() == nil {
			log.Printf("versitygw: %s %s: %v", r.Method, r.URL.Path, err)
		}
		w.WriteHeader(http.StatusBadGateway)
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if meddle := s.meddler.Load(); meddle != nil && *meddle != nil {
			(*meddle)(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		front.CloseClientConnections()
		front.Close()
		gateway.stop()
	})
	s.Endpoint, s.Direct = front.URL, "http://"+gateway.addr
	return s
}

// URL returns the s3:// URL of a prefix in the bucket.
func (s *S3) URL(prefix string) string {
	return "s3://" + Bucket + "/" + prefix + "?endpoint=" + s.Endpoint
}

// Meddle gives every later request to a function, or with nil to the server again.
func (s *S3) Meddle(m Meddler) { s.meddler.Store(&m) }
