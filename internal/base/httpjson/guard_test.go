package httpjson

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/listener"
)

func TestNoAnswerMayBeCached(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/view", func(w http.ResponseWriter, _ *http.Request) { Answer(w, 1) })
	mux.HandleFunc("/empty", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("/file", http.FileServerFS(fstest.MapFS{}))
	mux.Handle("/guarded", Guard(auth.Security{Token: "t"}, mux))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go serve(t.Context(), l, listener.Control(), auth.Security{}, mux)
	for _, path := range []string{"/view", "/empty", "/file", "/guarded", "/unknown"} {
		resp, err := http.Get("http://" + l.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		if resp.Body.Close(); !slices.Equal(resp.Header["Cache-Control"], []string{"no-store"}) {
			t.Errorf("%s gets %s with Cache-Control %q", path, resp.Status, resp.Header["Cache-Control"])
		}
	}
}

func TestACallIsBoundToItsToken(t *testing.T) {
	for _, method := range []string{"GET", "POST"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			s := auth.Security{Token: "old", TokenFile: filepath.Join(t.TempDir(), "tokens")}
			os.WriteFile(s.TokenFile, []byte("old"), 0o600)
			w, r := httptest.NewRecorder(), httptest.NewRequest(method, "/", io.MultiReader())
			r.Header.Set("Authorization", "Bearer old")
			Guard(s, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				for os.WriteFile(s.TokenFile, []byte("new"), 0o600); s.Admits("old"); {
					time.Sleep(10 * time.Millisecond)
				}
				if NoBody(w, r); method == "GET" {
					select {
					case <-r.Context().Done():
					case <-time.After(10 * time.Second):
						t.Error("a revoked token goes on watching")
					}
				}
			})).ServeHTTP(w, r)
			if w.Code != 401 {
				t.Errorf("a revoked token gets %d for a body that ends afterwards", w.Code)
			}
		})
	}
}
