package awstest

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Storage is DynamoDB and S3.
type Storage struct {
	Endpoint string
	// Doubt is how many of a hundred writes to DynamoDB are answered with an
	// internal error, and land all the same: some before that, and some after.
	Doubt atomic.Int32
	// Down has every new call to DynamoDB refused, and cuts off those under way.
	Down atomic.Bool
	// Conflicts counts the writes that met a transaction.
	Conflicts atomic.Int64
	// WriteUnits, unless it is 0, is how many a partition key gets in a second.
	// DynamoDB's own limit is 1,000.
	WriteUnits atomic.Int64
	// Throttled counts the writes that were refused for want of them.
	Throttled atomic.Int64
	// Undeletes has each deleted object come back at once, as an operator brings them back for a restore.
	Undeletes atomic.Bool

	kumo     *url.URL
	client   *http.Client
	stash    stash
	restores atomic.Int64
	late     sync.WaitGroup

	mu      sync.Mutex
	used    map[string]bool // IAM actions
	holders map[string]int  // by item: writes in progress, or -1 for a transaction
	sizes   map[string]int  // by item, in bytes
	credits map[string]credit
}

// StartStorage starts an empty DynamoDB and S3, which last as long as the test.
func StartStorage(t testing.TB) *Storage {
	t.Helper()
	program := emulator(t, "kumo")
	Credentials(t)
	kumo, err := serve(func(addr string) *exec.Cmd {
		host, port, _ := net.SplitHostPort(addr)
		cmd := exec.Command(program)
		cmd.Env = append(os.Environ(), "KUMO_HOST="+host, "KUMO_PORT="+port, "KUMO_LOG_LEVEL=error")
		return cmd
	})
	if err != nil {
		t.Fatal("kumo:", err)
	}
	s := &Storage{
		kumo: &url.URL{Scheme: "http", Host: kumo.addr}, holders: map[string]int{}, used: map[string]bool{},
		sizes: map[string]int{}, credits: map[string]credit{},
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}},
	}
	s3 := httputil.NewSingleHostReverseProxy(s.kumo)
	s3.Transport = s.client.Transport
	s3.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		action, dynamo := strings.CutPrefix(r.Header.Get("X-Amz-Target"), target)
		if !dynamo {
			s.use(s3Action(r))
			if r.URL.Query().Has("delete") && s.Undeletes.Load() {
				io.WriteString(w, "<DeleteResult><Deleted></Deleted></DeleteResult>")
				return
			}
			s3.ServeHTTP(w, r)
			return
		}
		var in object
		body, _ := io.ReadAll(r.Body)
		json.Unmarshal(s.stash.deposit(body), &in)
		if s.Down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		status, out := s.dynamo(action, in)
		if s.Down.Load() {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		body, _ = json.Marshal(out)
		w.Write(s.stash.redeem(body))
	}))
	t.Cleanup(func() {
		front.Close()
		s.late.Wait()
		s.client.CloseIdleConnections()
		kumo.stop()
	})
	s.Endpoint = front.URL
	return s
}

// NewStore makes a table and a bucket of one name, as deploy/aws makes them, and
// returns the name and their URL.
func (s *Storage) NewStore(t testing.TB) (name, storeURL string) {
	t.Helper()
	name = "mayfly-" + strings.ToLower(rand.Text())
	status, out := s.call("CreateTable", object{
		"TableName": name, "BillingMode": "PAY_PER_REQUEST",
		"AttributeDefinitions": []object{{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "sk", "AttributeType": "S"}},
		"KeySchema":            []object{{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}},
	})
	if status != http.StatusOK {
		t.Fatal("create a table:", out)
	}
	req, _ := http.NewRequest(http.MethodPut, s.kumo.JoinPath(name).String(), nil)
	resp, err := s.client.Do(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		t.Fatal("create a bucket:", resp, err)
	}
	resp.Body.Close()
	return name, fmt.Sprintf("dynamodb://%s?bucket=%s&endpoint=%s", name, name, s.Endpoint)
}

// Restore makes every table look like a new one, restored from a backup made now.
func (s *Storage) Restore() { s.restores.Add(1) }

// Permissions lists, in order, the IAM actions that the calls so far would need.
func (s *Storage) Permissions() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.used))
}

func (s *Storage) use(permission string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used[permission] = true
}

func s3Action(r *http.Request) string {
	if r.URL.Query().Has("list-type") {
		return "s3:ListBucket"
	}
	if r.URL.Query().Has("delete") {
		return "s3:DeleteObject"
	}
	return "s3:" + r.Method[:1] + strings.ToLower(r.Method[1:]) + "Object"
}

const target, contentType = "DynamoDB_20120810.", "application/x-amz-json-1.0"

type object = map[string]any

// call makes a DynamoDB call of kumo itself.
func (s *Storage) call(action string, in object) (status int, out object) {
	body, _ := json.Marshal(in)
	req, _ := http.NewRequest(http.MethodPost, s.kumo.String(), bytes.NewReader(body))
	req.Header.Set("X-Amz-Target", target+action)
	req.Header.Set("Content-Type", contentType)
	resp, err := s.client.Do(req)
	if err != nil {
		return http.StatusBadGateway, object{"message": err.Error()}
	}
	defer resp.Body.Close()
	body, _ = io.ReadAll(resp.Body)
	json.Unmarshal(body, &out)
	return resp.StatusCode, out
}
