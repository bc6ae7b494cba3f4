package s3url_test

import (
	"crypto/tls"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrybook/mayfly/internal/base/s3url"
	"github.com/ferrybook/mayfly/internal/verify/awstest"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]s3url.Location{
		"s3://b":      {Bucket: "b"},
		"s3://b/":     {Bucket: "b"},
		"s3://b/p/q/": {Bucket: "b", Prefix: "p/q"},
		"s3://b/p?region=r&endpoint=http://127.0.0.1:1": {Bucket: "b", Prefix: "p", Region: "r", Endpoint: "http://127.0.0.1:1"},
	} {
		if got, err := s3url.Parse(text); got != want || err != nil {
			t.Errorf("%s: %+v, %v", text, got, err)
		}
		if again, err := s3url.Parse(want.URL()); again != want || err != nil {
			t.Errorf("%s: %+v, %v", want.URL(), again, err)
		}
	}
	for _, text := range []string{"s3://", "s3:///p", "gs://b", "s3://me:secret@b", "s3://b:9000/p", "s3://b/p?secret=1", "s3://b/p//q", "s3://b/../p", "s3://b/p#q", "s3://b?endpoint=host:9000"} {
		if _, err := s3url.Parse(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestClientReachesTheEndpoint(t *testing.T) {
	awstest.Credentials(t)
	at, err := s3url.Parse(awstest.StartS3(t).URL("p"))
	if err != nil {
		t.Fatal(err)
	}
	client, err := at.Client(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	put := func() error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &at.Bucket, Key: new(at.Key("a")), Body: strings.NewReader("x"), IfNoneMatch: new("*")})
		return err
	}
	if first, second := put(), put(); first != nil || second == nil {
		t.Fatalf("two writes that each create the object: %v, and %v", first, second)
	}
	out, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &at.Bucket, Key: new("p/a")})
	if err != nil {
		t.Fatal(err)
	}
	defer out.Body.Close()
	if got, err := io.ReadAll(out.Body); string(got) != "x" || err != nil {
		t.Fatalf("%q, %v", got, err)
	}
}

// Bug BG8.
func TestAClientDeclinesHTTP2(t *testing.T) {
	awstest.Credentials(t)
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 {
			t.Errorf("it speaks %s", r.Proto)
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	front.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	front.EnableHTTP2 = true
	front.StartTLS()
	defer front.Close()
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CA_BUNDLE", bundle)
	client, err := s3url.Location{Bucket: "b", Endpoint: front.URL}.Client(t.Context())
	if err == nil {
		_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("b"), Key: new("k")})
	}
	if err != nil {
		t.Fatal(err)
	}
}
