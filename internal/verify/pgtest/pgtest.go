// Package pgtest runs a real PostgreSQL server for a test.
package pgtest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/ferrybook/mayfly/internal/base/port"
)

// A Server is a server on loopback with default settings, which lasts until its
// test ends.
type Server struct {
	URL string
	Dir string // holds "data", and whatever else the test puts there

	t          testing.TB
	bin, port  string
	credential *syscall.Credential // nil unless the test runs as root, which PostgreSQL will not
	process    *exec.Cmd
	log        bytes.Buffer
}

// New creates and starts a server. Without PostgreSQL it skips the test, unless
// CI=true.
func New(t testing.TB) *Server {
	s := Reserve(t)
	s.initdb()
	s.Start()
	return s
}

func (s *Server) initdb(options ...string) {
	s.Run("initdb", append(options, "--pgdata=data", "--username=mayfly", "--auth=trust", "--no-locale", "--no-sync")...)
}

// Reserve returns a server with a folder and a port, and no data.
func Reserve(t testing.TB) *Server {
	s := &Server{t: t, bin: find(t)}
	var err error
	s.Dir, err = os.MkdirTemp("", "mayfly-pg-") // t.TempDir is closed to other users
	s.must(err)
	t.Cleanup(func() { s.Kill(); os.RemoveAll(s.Dir) })
	if os.Getuid() == 0 {
		nobody, err := user.Lookup("nobody")
		s.must(err)
		uid, _ := strconv.Atoi(nobody.Uid)
		gid, _ := strconv.Atoi(nobody.Gid)
		s.must(os.Chown(s.Dir, uid, gid))
		s.credential = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	reserved, err := port.Reserve("127.0.0.1:0")
	s.must(err)
	t.Cleanup(reserved.Release)
	_, s.port, _ = net.SplitHostPort(reserved.Address)
	s.URL = URLOfAny(s)
	return s
}

// URLOfAny returns a URL that leads to the first of the servers that takes writes.
func URLOfAny(servers ...*Server) string {
	var hosts []string
	for _, s := range servers {
		hosts = append(hosts, "127.0.0.1:"+s.port)
	}
	url := fmt.Sprintf("postgres://mayfly@%s/postgres?sslmode=disable", strings.Join(hosts, ","))
	if len(servers) > 1 {
		url += "&target_session_attrs=read-write"
	}
	return url
}

// CopyFrom gives a reserved server a base backup of a primary. Once started, it is
// that primary's standby, with a name.
func (s *Server) CopyFrom(primary *Server, name string) {
	s.Run("pg_basebackup", "--pgdata=data", "--write-recovery-conf", "--checkpoint=fast", "--no-sync", "--dbname", primary.URL)
	s.Run("sh", "-c", fmt.Sprintf(`echo "cluster_name = '%s'" >> data/postgresql.auto.conf`, name))
}

// Promote makes a running standby a primary.
func (s *Server) Promote() {
	s.Exec("SELECT pg_promote(wait => false)") // the snapshot of one that waited could hold up the replay that it waited for
	s.Await("NOT pg_is_in_recovery()")
}

// Set changes a setting, and waits until the server has reloaded it.
func (s *Server) Set(name, value string) {
	s.t.Helper()
	s.Exec(fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value), "SELECT pg_reload_conf()")
	s.Await(fmt.Sprintf("current_setting('%s') = '%s'", name, value))
}

// Await waits until an SQL condition holds.
func (s *Server) Await(condition string) {
	s.t.Helper()
	s.awaitSuccess("SELECT 1 / (" + condition + ")::integer")
}

func find(t testing.TB) (bin string) {
	if testing.Short() {
		t.Skip("it starts PostgreSQL")
	}
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		return filepath.Dir(debian[len(debian)-1])
	}
	if initdb, err := exec.LookPath("initdb"); err == nil {
		initdb, _ = filepath.EvalSymlinks(initdb)
		return filepath.Dir(initdb)
	}
	if os.Getenv("CI") == "true" {
		t.Fatal("PostgreSQL is not installed, and CI must not skip its tests")
	}
	t.Skip("PostgreSQL is not installed (apt-get install postgresql)")
	return ""
}

func (s *Server) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	if own, err := exec.LookPath(filepath.Join(s.bin, program)); err == nil {
		program = own
	}
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.SysProcAttr = s.Dir, &syscall.SysProcAttr{Credential: s.credential}
	return cmd
}

// Run runs a program, PostgreSQL's or any other, in Dir as the server's user.
func (s *Server) Run(program string, args ...string) {
	s.t.Helper()
	if err := s.Try(program, args...); err != nil {
		s.t.Fatal(err)
	}
}

// Try is Run for a program that may fail.
func (s *Server) Try(program string, args ...string) error {
	out, err := s.command(program, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, out)
	}
	return nil
}

// Start starts the server, and waits until it answers.
func (s *Server) Start() {
	s.log.Reset()
	s.process = s.command("postgres", "-D", "data", "-p", s.port, "-h", "127.0.0.1", "-k", "")
	s.process.Stderr = &s.log
	s.must(s.process.Start())
	s.await()
}

func (s *Server) await() { s.awaitSuccess("SELECT") }

func (s *Server) awaitSuccess(sql string) {
	s.t.Helper()
	for start := time.Now(); s.try(sql) != nil; time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			s.Kill()
			s.t.Fatalf("PostgreSQL never answered %q:\n%s", sql, &s.log)
		}
	}
}

// Stop shuts the server down cleanly.
func (s *Server) Stop() { s.end(syscall.SIGINT) }

// Kill ends all the server's processes at once, with no checkpoint and nothing
// flushed, so that its next start is a crash recovery.
func (s *Server) Kill() { s.end(syscall.SIGQUIT) }

func (s *Server) end(signal syscall.Signal) {
	if s.process != nil {
		s.process.Process.Signal(signal)
		s.process.Wait()
		s.process = nil
	}
}

// Crash kills one backend with SIGKILL. The server then ends all the others and
// recovers from its log, without itself restarting. Crash waits for that.
func (s *Server) Crash() {
	ctx := context.Background()
	victim, witness := s.connect(), s.connect()
	defer victim.Close(ctx)
	defer witness.Close(ctx)
	s.must(syscall.Kill(int(victim.PgConn().PID()), syscall.SIGKILL))
	for witness.Ping(ctx) == nil {
		time.Sleep(5 * time.Millisecond)
	}
	s.await()
}

// Pause stops the server's one process of a backend_type, until resume is called or the test ends.
func (s *Server) Pause(backendType string) (resume func()) {
	ctx, c := context.Background(), s.connect()
	defer c.Close(ctx)
	var pid int
	s.must(c.QueryRow(ctx, "SELECT pid FROM pg_stat_activity WHERE backend_type = $1", backendType).Scan(&pid))
	s.must(syscall.Kill(pid, syscall.SIGSTOP))
	resume = sync.OnceFunc(func() { syscall.Kill(pid, syscall.SIGCONT) })
	s.t.Cleanup(resume)
	return resume
}

func (s *Server) connect() *pgx.Conn {
	c, err := pgx.Connect(context.Background(), s.URL)
	s.must(err)
	return c
}

// Exec runs statements, each in a transaction of its own.
func (s *Server) Exec(statements ...string) {
	s.t.Helper()
	for _, sql := range statements {
		s.must(s.try(sql))
	}
}

func (s *Server) try(sql string) error {
	ctx := context.Background()
	c, err := pgx.Connect(ctx, s.URL)
	if err != nil {
		return err
	}
	defer c.Close(ctx)
	_, err = c.Exec(ctx, sql)
	return err
}

// URLOf returns the URL of another database on the server.
func (s *Server) URLOf(database string) string {
	return strings.Replace(s.URL, "/postgres?", "/"+database+"?", 1)
}
